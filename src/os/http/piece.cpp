#include "os/http/piece.h"

#include <sys/mman.h>

#include <algorithm>

namespace lockstep {
namespace {

constexpr size_t kHugePage = size_t{2} << 20U;
constexpr size_t kBlockBytes = 2 * kHugePage;

}  // namespace

Piece Piece::of(std::string text) {
  const auto owner = std::make_shared<const std::string>(std::move(text));
  return {owner, bytes_of(*owner)};
}

ReadyResponse ReadyResponse::of(const HttpResponse& response) {
  const std::string head = response.head(response.body.size());
  return {{Piece::of(head + response.body)}, head.size()};
}

Piece PieceStore::add(ByteView head, ByteView body) {
  const size_t size = head.size() + body.size();
  if (size > room_.size()) start_block(size);
  const MutableBytes place = room_.first(size);
  room_ = room_.subspan(size);
  std::ranges::copy(body, std::ranges::copy(head, place.begin()).out);
  return {.owner = block_, .bytes = place, .lendable = true};
}

void PieceStore::start_block(size_t least_size) {
  // Room for a few pieces of this size, so that little is wasted at the end of a block.
  const size_t size = ((4 * least_size / kBlockBytes) + 1) * kBlockBytes;
  const size_t mapped = size + kHugePage;
  void* start = mmap(nullptr, mapped, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) throw std::bad_alloc();
  block_ = {start, [mapped](void* block) { munmap(block, mapped); }};
  // The kernel takes and drops a reference for each page that it sends, which is cheaper when the
  // pages are one huge page.
  madvise(start, mapped, MADV_HUGEPAGE);
  size_t space = mapped;
  room_ = {static_cast<std::uint8_t*>(std::align(kHugePage, size, start, space)), size};
}

}  // namespace lockstep
