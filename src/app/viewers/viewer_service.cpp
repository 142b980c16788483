#include "app/viewers/viewer_service.h"

#include <charconv>

#include "os/net/os_clock.h"

namespace lockstep {
namespace {

constexpr int kTargetsToHold = 3;
/// Before there is a playlist: long enough for its first segment.
constexpr Duration kFirstHold = 15s;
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

bool accepts_gzip(const HttpRequest& request) {
  const std::string_view accepted = request.header("accept-encoding");
  const size_t at = accepted.find("gzip");
  // A weight may forbid it, and plain text is always safe.
  return at != std::string_view::npos && !accepted.substr(at).starts_with("gzip;");
}

}  // namespace

ViewerService::ViewerService(const Bulletin& bulletin) : bulletin_(bulletin), now_(local_now()) {
  bulletin_.refresh(known_);
}

void ViewerService::handle_request(HttpConnection& connection, const HttpRequest& request) {
  if (request.method == "OPTIONS") return connection.reply(preflight_);
  if (request.method != "GET" && request.method != "HEAD") {
    return connection.reply_and_close(refusal(405, "Use GET."));
  }

  // A token in the path carries over to the playlist's relative names, so the playlist holds none.
  const std::string_view path = request.path;
  const size_t slash = path.rfind('/');
  const std::string_view file = path.substr(slash + 1);
  const bool in_path = slash != 0 && slash != std::string_view::npos;
  const std::string_view token = in_path ? path.substr(1, slash - 1) : request.bearer_token();
  if (!known_.access->admits(token)) {
    tallies_.unauthorized.add();
    return connection.reply_and_close(refusal(
        401, "Give a valid token, as in /TOKEN/live.m3u8 or \"Authorization: Bearer TOKEN\"."));
  }

  if (const auto media = MediaName::parse(file)) {
    answer_or_hold(connection, {.media = media});
  } else if (file == "live.m3u8") {
    handle_playlist_request(connection, request);
  } else if (file == "live.ts") {
    streams_.add(connection, token);
    tallies_.streams.set(streams_.size());
  } else {
    connection.reply(not_found_);
  }
}

void ViewerService::handle_wake(LocalTime now) {
  now_ = now;
  const auto catalog = known_.catalog;
  const auto access = known_.access;
  // Streams must not silently skip frames that the edge did output.
  if (!bulletin_.refresh(known_)) streams_.keep_admitted(ViewerAccess{});
  if (known_.access != access) streams_.keep_admitted(*known_.access);
  if (known_.catalog != catalog || now >= next_expiry_check_) answer_held();
  streams_.send(now, known_.frames);
  tallies_.streams.set(streams_.size());
}

void ViewerService::handle_playlist_request(HttpConnection& connection,
                                            const HttpRequest& request) {
  Wanted wanted{.gzip = accepts_gzip(request)};
  if (!read_number(request, "_HLS_msn", wanted.segment) ||
      !read_number(request, "_HLS_part", wanted.part) || (wanted.part && !wanted.segment)) {
    return connection.reply(bad_reload_);
  }
  answer_or_hold(connection, wanted);
}

void ViewerService::answer_or_hold(HttpConnection& connection, const Wanted& wanted) {
  if (const ReadyResponse* response = answer(wanted)) return connection.reply(*response);
  const Playlist& playlist = known_.catalog->playlist;
  const Duration hold = playlist.ready() ? kTargetsToHold * playlist.target : kFirstHold;
  held_.push_back({connection.shared_from_this(), wanted, now_ + hold});
}

const ReadyResponse* ViewerService::answer(const Wanted& wanted) const {
  const Catalog& catalog = *known_.catalog;
  if (wanted.media) {
    const auto found = catalog.media.find(*wanted.media);
    if (found != catalog.media.end()) return found->second.response.get();
    return catalog.playlist.expects(*wanted.media) ? nullptr : &not_found_;
  }
  if (!catalog.playlist.ready()) return nullptr;
  if (wanted.segment) {
    const Playlist::Reload reload = catalog.playlist.reload(*wanted.segment, wanted.part);
    if (reload == Playlist::Reload::kWait) return nullptr;
    if (reload == Playlist::Reload::kTooFarAhead) return &bad_reload_;
  }
  const PlaylistResponses& responses = wanted.segment ? catalog.reloaded : catalog.newest;
  return wanted.gzip ? &responses.gzipped : &responses.plain;
}

void ViewerService::answer_held() {
  next_expiry_check_ = now_ + kExpiryCheck;
  // Advancing a connection may hold its next request, so work from a list that is set aside.
  for (Held& held : std::exchange(held_, {})) {
    if (held.connection->closed()) continue;
    const ReadyResponse* response = answer(held.wanted);
    if (response == nullptr && now_ < held.deadline) {
      held_.push_back(std::move(held));
      continue;
    }
    held.connection->reply(response != nullptr ? *response : no_feed_);
    held.connection->advance();
  }
}

}  // namespace lockstep
