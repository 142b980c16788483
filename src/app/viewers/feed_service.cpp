#include "app/viewers/feed_service.h"

#include <charconv>

#include "os/net/os_clock.h"

namespace lockstep {
namespace {

constexpr Duration kExpiryCheck = 250ms;

/// Returns false if the parameter is there but is no number.
bool read_number(const HttpRequest& request, std::string_view name,
                 std::optional<std::uint64_t>& number) {
  const std::optional<std::string> text = request.parameter(name);
  if (!text) return true;
  const char* const last = text->data() + text->size();
  const auto [end, error] = std::from_chars(text->data(), last, number.emplace());
  return error == std::errc{} && end == last;
}

bool has_gaps(const Catalog& catalog) {
  return catalog.reach != PlaylistReach::kFull ||
         std::ranges::any_of(catalog.playlist.segments, &Segment::has_gap);
}

}  // namespace

FeedService::FeedService(std::shared_ptr<const ServedFeed> served)
    : served_(std::move(served)), known_(served_->copy()), now_(local_now()) {}

void FeedService::handle_request(HttpConnection& connection, const HttpRequest& request,
                                 const ViewerTarget& target, Sharing sharing, UtcTime until) {
  if (request.parameter("program") || request.parameter("audio")) {
    return connection.reply_and_close(
        refusal(400, "The edge's [viewers] settings choose the program and the languages."));
  }
  const bool refuses_gaps = request.header("lockstep-gaps") == "refuse";
  if (target.file == "live.ts" && target.sound.empty()) {
    if (refuses_gaps && served_->is_cut_off) return connection.reply(refusals().no_feed);
    if (known_.catalog->playlist.has_ended) return connection.reply(refusals().not_found);
    return streams_.add(connection, target.token, until, served_->streams);
  }
  Wanted wanted{.sharing = sharing,
                .media = MediaName::parse(target.file),
                .sound = std::string(target.sound)};
  if (!wanted.media) {
    wanted.lacks_parts = target.file == kPlaylistOfSegments;
    if (!wanted.lacks_parts && (target.file != "live.m3u8" || !target.sound.empty()))
      return connection.reply(refusals().not_found);
    wanted.gzip = accepts_gzip(request);
    wanted.refuses_gaps = refuses_gaps;
    wanted.is_rendition = request.parameter("rendition").has_value();
    wanted.is_soonest = request.parameter("soonest").has_value();
    wanted.is_malformed = !read_number(request, "_HLS_msn", wanted.segment) ||
                          !read_number(request, "_HLS_part", wanted.part) ||
                          (wanted.part && !wanted.segment);
  }
  // Another thread may have served the first playlist already, before this one was woken for it.
  if (known_.catalog->reach != PlaylistReach::kFull) known_.catalog = served_->copy().catalog;
  if (const ReadyResponse* response = answer(wanted)) return connection.reply(*response);
  held_.push_back({connection.shared_from_this(), std::string(target.token), wanted,
                   now_ + (kTargetsToHold * known_.catalog->playlist.target)});
}

void FeedService::handle_wake(LocalTime now) {
  now_ = now;
  earlier_.reset();
  const auto catalog = known_.catalog;
  // Streams must not silently skip frames that the edge did output.
  if (!served_->refresh(known_)) streams_.keep_admitted(ViewerAccess{}, {});
  if (known_.catalog != catalog || now >= next_expiry_check_) answer_held();
  if (const auto date = served_->time.date(now)) streams_.close_expired(*date);
  streams_.send(now, known_.frames);
}

void FeedService::keep_admitted(const ViewerAccess& access) {
  const std::string_view feed = served_->name;
  streams_.keep_admitted(access, feed);
  for (const Held& held : held_) {
    if (access.admits_until(held.token, {&feed, 1}) == UtcTime{}) held.connection->abort();
  }
}

const ReadyResponse* FeedService::answer(const Wanted& wanted) {
  const Catalog& catalog = *known_.catalog;
  const Playlist& playlist = catalog.playlist;
  if (wanted.media) {
    if (const auto* found = catalog.find(*wanted.media, wanted.sound, wanted.sharing)) return found;
    if (const ReadyResponse* earlier = answer_from_earlier(wanted)) return earlier;
    const bool is_due = playlist.ready() && !catalog.is_early && playlist.expects(*wanted.media) &&
                        !has_fallen_behind(wanted.media->segment, wanted.media->part);
    return is_due ? nullptr : &refusals().not_found;
  }
  const ReadyResponse* earlier = answer_from_earlier(wanted);
  return earlier != nullptr ? earlier : answer_for_playlist(wanted);
}

const ReadyResponse* FeedService::answer_from_earlier(const Wanted& wanted) {
  // Once the next match has begun, whoever asks for the playlist must not be told of an end.
  if (!wanted.media && (served_->has_begun || !known_.catalog->playlist.segments.empty()))
    return nullptr;
  for (const std::shared_ptr<const Catalog>& catalog : served_->earlier_catalogs()) {
    earlier_ = catalog;
    if (!wanted.media) {
      const bool has_ended = catalog->playlist.has_ended && catalog->playlist.ready();
      return has_ended && !wanted.may_do_better_than(*catalog) ? &wanted.playlist_in(*catalog)
                                                               : nullptr;
    }
    if (const auto* found = catalog->find(*wanted.media, wanted.sound, wanted.sharing))
      return found;
  }
  return nullptr;
}

bool FeedService::Wanted::may_do_better_than(const Catalog& ended) const {
  // A player that asks for much more has seen another edge's playlist go on.
  const bool is_ahead =
      segment && ended.playlist.reload(*segment, std::nullopt) == Playlist::Reload::kTooFarAhead;
  return refuses_gaps && (has_gaps(ended) || is_ahead);
}

const ReadyResponse& FeedService::Wanted::playlist_in(const Catalog& catalog) const {
  const PlaylistResponses& responses = lacks_parts ? catalog.without_parts
                                       : segment   ? catalog.reloaded
                                                   : catalog.newest;
  return (gzip ? responses.gzipped : responses.plain).of(sharing);
}

const ReadyResponse* FeedService::answer_for_playlist(const Wanted& wanted) const {
  const Catalog& catalog = *known_.catalog;
  const Playlist& playlist = catalog.playlist;
  if (wanted.is_rendition && served_->is_left_behind) return &refusals().left_behind;
  // HLS has an ended playlist ignore what a blocking reload asks for.
  if (playlist.has_ended && playlist.ready()) {
    return wanted.may_do_better_than(catalog) ? &refusals().has_gaps : &wanted.playlist_in(catalog);
  }
  if (wanted.is_malformed) return &refusals().bad_reload;
  if (!playlist.ready() || (catalog.is_early && !wanted.is_soonest)) return &refusals().no_playlist;
  if (wanted.refuses_gaps && served_->is_cut_off) return &refusals().no_feed;
  return answer_while_live(wanted);
}

const ReadyResponse* FeedService::answer_while_live(const Wanted& wanted) const {
  const Catalog& catalog = *known_.catalog;
  const Playlist& playlist = catalog.playlist;
  if (wanted.segment) {
    if (has_fallen_behind(*wanted.segment, wanted.part)) return &refusals().no_feed;
    const Playlist::Reload reload = playlist.reload(*wanted.segment, wanted.part);
    if (reload == Playlist::Reload::kWait) return nullptr;
    // Only a proxy can find out whether another edge has got that far.
    if (reload == Playlist::Reload::kTooFarAhead)
      return wanted.refuses_gaps ? &refusals().no_feed : &refusals().bad_reload;
  } else if (catalog.reach == PlaylistReach::kNotYet && !wanted.is_soonest) {
    // Whoever asks an edge that has just started is new, or has come from another edge.
    return &refusals().no_playlist;
  } else if (may_be_outrun()) {
    return &refusals().no_feed;
  }
  // A player skips what is tagged as a gap or is not listed, and never asks whether another edge
  // has it. But a refusal would end the players of an edge that stands alone, so a proxy must ask
  // for it.
  if (wanted.refuses_gaps && has_gaps(catalog)) return &refusals().has_gaps;
  return &wanted.playlist_in(catalog);
}

// When the feed has paused everywhere, players ask for the very next part. One that asks for more
// has seen another edge's playlist go on.
bool FeedService::has_fallen_behind(std::uint64_t segment,
                                    std::optional<std::uint64_t> part) const {
  const MediaName next = known_.catalog->playlist.next_part();
  return stands_still(1) && std::tie(segment, part) > std::tie(next.segment, next.part);
}

bool FeedService::may_be_outrun() const {
  if (served_->is_cut_off) return stands_still(kTargetsToHold);
  return now_ > known_.catalog->outrun_at();
}

bool FeedService::stands_still(int targets) const {
  return now_ > known_.catalog->made_at + (targets * known_.catalog->playlist.target);
}

void FeedService::answer_held() {
  next_expiry_check_ = now_ + kExpiryCheck;
  // Advancing a connection may hold its next request, so work from a list that is set aside.
  for (Held& held : std::exchange(held_, {})) {
    if (held.connection->closed()) continue;
    const ReadyResponse* response = answer(held.wanted);
    if (response == nullptr && now_ < held.deadline) {
      held_.push_back(std::move(held));
      continue;
    }
    held.connection->reply(response != nullptr ? *response : refusals().no_feed);
    held.connection->advance();
  }
}

}  // namespace lockstep
