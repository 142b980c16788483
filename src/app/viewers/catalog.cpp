#include "app/viewers/catalog.h"

#include <algorithm>
#include <utility>

namespace lockstep {
namespace {

/// A segment must outlive its listing by its own length and the playlist's.
constexpr int kTargetsKept = (2 * Playlist::kTargetsListed) + 3;
constexpr size_t kMostPartBytes = size_t{1} << 30U;
constexpr size_t kMostMedia = 4096;

// The lifetimes that the HLS specification advises.
constexpr int kTargetsToCacheReload = 6;
constexpr std::chrono::seconds kCacheNewest = 1s;

}  // namespace

Cataloguer::Prepared Cataloguer::add(const Frame& frame) {
  const Packager::Step step = packager_.add(frame);
  Prepared prepared{.frame = stream_frame(frame)};
  if (step.part) add_part(*step.part, frame.capture);
  if (step.playlist_changed) {
    forget_old_media();
    prepared.catalog = catalog();
  }
  return prepared;
}

StreamFrame Cataloguer::stream_frame(const Frame& frame) {
  if (!last_stream_start_) last_stream_start_ = frame.capture;
  const bool can_start =
      frame.traits.keyframe || frame.capture - *last_stream_start_ > kLongestGroup;
  // A browser's decoder stops for good at a picture whose reference is missing.
  if (!can_start && std::pair(frame.epoch, frame.number) != next_in_stream_) return {};
  next_in_stream_ = {frame.epoch, frame.number + 1};

  StreamFrame streamed{.bytes = frames_.add({}, frame.bytes)};
  if (can_start) {
    last_stream_start_ = frame.capture;
    streamed.opening = Piece::of(std::string(text_of(packager_.stream_opening())));
  }
  return streamed;
}

void Cataloguer::add_part(const Packager::WholePart& part, FeedTime now) {
  listed_ += std::clamp<Duration>(now - std::exchange(last_part_at_, now), 0s, kPartTarget);
  const std::string head = media_head(part.bytes.size());
  const Piece whole = parts_.add(bytes_of(head), part.bytes);
  media_[part.name] = {std::make_shared<ReadyResponse>(ReadyResponse{{whole}, head.size()}),
                       listed_};
  part_bytes_ += whole.bytes.size();

  for (const Segment& segment : packager_.playlist().segments) {
    if (segment.number == part.name.segment && segment.ended) add_segment(segment);
  }
}

void Cataloguer::add_segment(const Segment& segment) {
  auto response = std::make_shared<ReadyResponse>();
  size_t length = 0;
  for (std::uint64_t index = 0; index < segment.parts.size(); ++index) {
    const auto part = media_.find({segment.epoch, segment.number, index});
    if (part == media_.end()) return;
    const ReadyResponse& ready = *part->second.response;
    length +=
        response->pieces.emplace_back(ready.pieces.front().after(ready.head_size)).bytes.size();
  }
  response->pieces.insert(response->pieces.begin(), Piece::of(media_head(length)));
  response->head_size = response->pieces.front().bytes.size();
  media_[{segment.epoch, segment.number}] = {std::move(response), listed_};
}

void Cataloguer::forget_old_media() {
  const std::chrono::seconds target = packager_.playlist().target;
  // Names rise with time, and a segment sorts before its own parts.
  while (!media_.empty()) {
    const auto& [name, oldest] = *media_.begin();
    const bool expired = target > 0s && listed_ - oldest.finished > kTargetsKept * target;
    if (!expired && part_bytes_ <= kMostPartBytes && media_.size() <= kMostMedia) return;
    if (name.part) part_bytes_ -= oldest.response->pieces.front().bytes.size();
    media_.erase(media_.begin());
  }
}

std::shared_ptr<const Catalog> Cataloguer::catalog() const {
  auto catalog =
      std::make_shared<Catalog>(Catalog{.playlist = packager_.playlist(), .media = media_});
  if (catalog->playlist.ready()) {
    const std::string text = catalog->playlist.render();
    const std::string gzipped = gzip(text);
    catalog->newest = {text, gzipped, kCacheNewest};
    catalog->reloaded = {text, gzipped, kTargetsToCacheReload * catalog->playlist.target};
  }
  return catalog;
}

}  // namespace lockstep
