#include "core/feed/packing.h"

namespace lockstep {
namespace {

struct PieceHead {
  static constexpr size_t kBytes = 5;
  static constexpr unsigned kIsFirst = 0x8000;
  static constexpr unsigned kIsLast = 0x4000;

  std::uint16_t size_and_flags = 0;
  Low24 seq;

  static auto fields(auto& self) { return std::tie(self.size_and_flags, self.seq); }
};

}  // namespace

void Packer::add(Seq seq, ByteView symbol) {
  body_.reserve(body_bytes_);
  for (unsigned flags = PieceHead::kIsFirst; !symbol.empty(); flags = 0) {
    if (body_.size() + PieceHead::kBytes >= body_bytes_) {
      body_.resize(body_bytes_);
      finish();
    }
    const size_t size = std::min(symbol.size(), body_bytes_ - body_.size() - PieceHead::kBytes);
    if (size == symbol.size()) flags |= PieceHead::kIsLast;
    Writer writer(body_);
    writer.put(PieceHead{static_cast<std::uint16_t>(size | flags), seq});
    writer.raw(symbol.first(size));
    symbol = symbol.subspan(size);
  }
}

void Packer::finish() {
  if (!body_.empty()) send_(body_);
  body_.clear();
}

void Unpacker::read(Low24 link_number, ByteView body, const Taker& take) {
  // A symbol that is sent again may be cut elsewhere, so only the very next packet can go on.
  if (std::exchange(last_link_number_, link_number).next() != link_number) begun_.clear();
  for (Reader reader(body); reader.rest().size() > PieceHead::kBytes;) {
    const auto head = reader.take<PieceHead>();
    const ByteView piece = reader.raw(head.size_and_flags % PieceHead::kIsLast);
    if ((head.size_and_flags & PieceHead::kIsFirst) != 0) {
      begun_.clear();
      begun_seq_ = head.seq;
    } else if (begun_.empty() || begun_seq_ != head.seq) {
      continue;
    }
    if (!reader.ok() || begun_.size() + piece.size() > kMaxPacketBytes) return begun_.clear();
    Writer(begun_).raw(piece);
    if ((head.size_and_flags & PieceHead::kIsLast) == 0) continue;
    take(head.seq, begun_);
    begun_.clear();
  }
}

}  // namespace lockstep
