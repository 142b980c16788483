#include "app/viewers/catalog.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "os/net/os_clock.h"

namespace lockstep {
namespace {

constexpr size_t kMostPartBytes = size_t{1} << 30U;
constexpr size_t kMostMedia = 4096;

// The lifetimes that the HLS specification advises.
constexpr int kTargetsToCacheReload = 6;
constexpr std::chrono::seconds kCacheNewest = 1s;

}  // namespace

const ReadyResponse* Catalog::find(const MediaName& name, std::string_view sound,
                                   Sharing sharing) const {
  const auto found = media.find(name);
  if (found == media.end()) return nullptr;
  const auto version = found->second.versions->find(sound);
  return version != found->second.versions->end() ? &version->second.responses.of(sharing)
                                                  : nullptr;
}

Cataloguer::Prepared Cataloguer::add(const Frame& frame) {
  const Packager::Step step = packager_.add(frame);
  // These came before the frame, and so under the tables before its opening.
  for (const Packager::WholePart& part : step.parts) add_part(part);
  describer_.add(frame);
  Prepared prepared{.frame = stream_frame(frame)};
  if (!step.parts.empty()) forget_old_media();
  // While a playlist starts again, players are better served by the old one than by none.
  has_playlist_ |= packager_.playlist().ready();
  if (has_playlist_) {
    first_ready_ = first_ready_.value_or(frame.capture);
    is_new_ &=
        abs(frame.capture - *first_ready_) < Playlist::kTargetsListed * packager_.playlist().target;
  }
  if (step.playlist_changed && packager_.playlist().ready() == has_playlist_) {
    prepared.catalog = newest_ = catalog();
  } else if (reach() != newest_->reach) {
    auto old = std::make_shared<Catalog>(*newest_);
    old->reach = reach();
    prepared.catalog = newest_ = old;
  }
  return prepared;
}

Cataloguer::Prepared Cataloguer::finish() {
  for (const Packager::WholePart& part : packager_.finish().parts) add_part(part);
  return {.catalog = newest_ = catalog()};
}

PlaylistReach Cataloguer::reach() const {
  if (has_playlist_ && !packager_.playlist().lacks_past) return PlaylistReach::kFull;
  return is_new_ && newest_->reach == PlaylistReach::kNotYet ? PlaylistReach::kNotYet
                                                             : PlaylistReach::kNotAgainYet;
}

StreamFrame Cataloguer::stream_frame(const Frame& frame) {
  const StreamGate::Verdict verdict = gate_.admit(frame);
  if (verdict == StreamGate::Verdict::kLeaveOut) return {};
  StreamFrame streamed{.bytes = frames_.add({}, frame.bytes)};
  if (verdict == StreamGate::Verdict::kStart)
    streamed.opening = Piece::of(std::string(text_of(gate_.opening())));
  return streamed;
}

Catalog::Version Cataloguer::store(ByteView part) {
  // The usual head lies right before the body, so that one call sends both.
  const std::string head = media_head(part.size(), Sharing::kByUrl);
  const Piece whole = parts_.add(bytes_of(head), part);
  const Piece body = whole.after(head.size());
  return {{.by_url = {{whole}, head.size()}, .by_token = media_response({body}, Sharing::kByToken)},
          body};
}

void Cataloguer::add_part(const Packager::WholePart& part) {
  listed_ += std::chrono::duration_cast<Duration>(kUsualPartLength);
  Catalog::Versions versions{{"", store(part.bytes)}};
  const std::vector<SoundTrack>& tracks = describer_.sound_tracks();
  cutters_.resize(tracks.size());
  for (size_t index = 1; index < tracks.size(); ++index)
    versions[tracks[index].name] = store(cutters_[index].cut(part.bytes, tracks[index]));
  size_t bytes = 0;
  for (const auto& [sound, version] : versions) bytes += version.body.bytes.size();
  media_[part.name] = {std::make_shared<const Catalog::Versions>(std::move(versions)), bytes,
                       listed_};
  part_bytes_ += bytes;

  for (const Segment& segment : packager_.playlist().segments) {
    if (segment.number == part.name.segment && segment.ended) add_segment(segment);
  }
}

void Cataloguer::add_segment(const Segment& segment) {
  std::map<std::string, std::vector<Piece>> bodies;
  for (size_t index = 0; index < segment.parts.size(); ++index) {
    const auto part = media_.find(segment.name_of_part(index));
    if (part == media_.end()) return;
    for (const auto& [sound, version] : *part->second.versions)
      bodies[sound].push_back(version.body);
  }
  Catalog::Versions versions;
  for (const auto& [sound, pieces] : bodies) {
    if (pieces.size() < segment.parts.size()) continue;
    versions[sound].responses = {.by_url = media_response(pieces, Sharing::kByUrl),
                                 .by_token = media_response(pieces, Sharing::kByToken)};
  }
  media_[segment.name()] = {std::make_shared<const Catalog::Versions>(std::move(versions)), 0,
                            listed_};
}

void Cataloguer::forget_old_media() {
  const Playlist& playlist = packager_.playlist();
  // A segment must outlive its listing by its own length and the playlist's, whose open segment
  // comes on top of the whole ones.
  const Duration listing =
      std::max<Duration>(playlist.duration(), (Playlist::kTargetsListed + 1) * playlist.target);
  const Duration kept = (2 * listing) + (3 * playlist.target);
  while (!media_.empty()) {
    const auto oldest = std::ranges::min_element(
        media_, {}, [](const auto& entry) { return entry.second.finished; });
    const bool expired = playlist.target > 0s && listed_ - oldest->second.finished > kept;
    if (!expired && part_bytes_ <= kMostPartBytes && media_.size() <= kMostMedia) return;
    part_bytes_ -= oldest->second.bytes;
    media_.erase(oldest);
  }
}

std::shared_ptr<const Catalog> Cataloguer::catalog() const {
  auto catalog = std::make_shared<Catalog>(Catalog{.made_at = local_now(),
                                                   .description = describer_.description(),
                                                   .playlist = packager_.playlist(),
                                                   .reach = reach(),
                                                   .media = media_});
  if (!has_playlist_ && !catalog->playlist.has_ended)
    catalog->is_early = catalog->playlist.lead_in_with_gap();
  if (catalog->playlist.ready()) {
    const std::string text = catalog->playlist.render();
    const std::string gzipped = gzip(text);
    catalog->newest = {text, gzipped, kCacheNewest};
    const std::string plain = catalog->playlist.render(Playlist::Latency::kOrdinary);
    catalog->without_parts = {plain, gzip(plain), kCacheNewest};
    // An ended playlist answers for any part, also for those that the next match will come to have.
    catalog->reloaded = {text, gzipped,
                         catalog->playlist.has_ended
                             ? kCacheNewest
                             : kTargetsToCacheReload * catalog->playlist.target};
  }
  return catalog;
}

}  // namespace lockstep
