#include "app/viewers/responses.h"

#include <fmt/format.h>

#include "app/viewers/watch_files.h"

namespace lockstep {
namespace {

constexpr const char* kTransportStream = "video/mp2t";
constexpr const char* kPlaylist = "application/vnd.apple.mpegurl";
/// Only the page's own scripts run. hls.js makes its worker and its media from blobs.
constexpr const char* kContentPolicy =
    "default-src 'self'; style-src 'unsafe-inline'; img-src data:; media-src blob:; worker-src "
    "blob:";

// Access rests on the token alone, never on cookies, so any page may ask.
HttpResponse for_any_origin(HttpResponse response) {
  response.headers.emplace_back("Access-Control-Allow-Origin", "*");
  return response;
}

/// `vary` lists the request's other headers that the response depends on.
HttpResponse cacheable(HttpResponse response, Sharing sharing, const std::string& lifetime,
                       std::string vary = {}) {
  // Some caches keep the answer to a request with a token only if it is "public". Others keep any,
  // and go by Vary.
  const bool by_url = sharing == Sharing::kByUrl;
  response.headers.emplace_back("Cache-Control", by_url ? "public, " + lifetime : lifetime);
  if (!by_url) vary += vary.empty() ? "Authorization" : ", Authorization";
  if (!vary.empty()) response.headers.emplace_back("Vary", vary);
  return for_any_origin(std::move(response));
}

CacheableResponse text_response(const HttpResponse& response, std::chrono::seconds max_age) {
  const std::string lifetime = fmt::format("max-age={}", max_age.count());
  return {ReadyResponse::of(cacheable(response, Sharing::kByUrl, lifetime, "Accept-Encoding")),
          ReadyResponse::of(cacheable(response, Sharing::kByToken, lifetime, "Accept-Encoding"))};
}

CacheableResponse playlist_response(HttpResponse response, std::chrono::seconds max_age) {
  response.content_type = kPlaylist;
  return text_response(response, max_age);
}

/// By name, and whether it is gzipped.
using WatchResponses = std::map<std::pair<std::string_view, bool>, CacheableResponse>;

WatchResponses make_watch_responses() {
  WatchResponses responses;
  for (const auto& [name, text] : watch_files()) {
    HttpResponse response{.content_type = name.ends_with(".js") ? "text/javascript; charset=utf-8"
                                                                : "text/html; charset=utf-8",
                          .body = std::string(text),
                          // The page's address holds the token.
                          .headers = {{"Content-Security-Policy", kContentPolicy},
                                      {"Referrer-Policy", "no-referrer"}}};
    responses[{name, false}] = text_response(response, 10min);
    response.body = gzip(text);
    response.headers.emplace_back("Content-Encoding", "gzip");
    responses[{name, true}] = text_response(response, 10min);
  }
  return responses;
}

}  // namespace

std::string media_head(size_t length, Sharing sharing) {
  return cacheable({.content_type = kTransportStream}, sharing, "max-age=3600, immutable")
      .head(length);
}

ReadyResponse media_response(std::vector<Piece> body, Sharing sharing) {
  size_t length = 0;
  for (const Piece& piece : body) length += piece.bytes.size();
  const Piece head = Piece::of(media_head(length, sharing));
  body.insert(body.begin(), head);
  return {std::move(body), head.bytes.size()};
}

const Piece& stream_head() {
  // The header asks nginx to pass each frame on as it comes.
  static const Piece head = Piece::of(
      for_any_origin({.content_type = kTransportStream, .headers = {{"X-Accel-Buffering", "no"}}})
          .head(std::nullopt));
  return head;
}

PlaylistResponses::PlaylistResponses(const std::string& text, const std::string& gzipped_text,
                                     std::chrono::seconds max_age)
    : plain(playlist_response({.body = text}, max_age)),
      gzipped(playlist_response({.body = gzipped_text, .headers = {{"Content-Encoding", "gzip"}}},
                                max_age)) {}

ReadyResponse multivariant_response(std::string text, Sharing sharing) {
  return ReadyResponse::of(
      cacheable({.content_type = kPlaylist, .body = std::move(text)}, sharing, "max-age=1"));
}

const ReadyResponse* watch_response(std::string_view file, const HttpRequest& request,
                                    Sharing sharing) {
  if (!watch_files().contains(file)) return nullptr;
  static const WatchResponses responses = make_watch_responses();
  return &responses.at({file, accepts_gzip(request)}).of(sharing);
}

ReadyResponse time_response(
    UtcTime due, Duration delay,
    std::span<const std::pair<std::string_view, const FeedDescription*>> feeds) {
  // No name of a feed, a codec or a track has a character that JSON escapes.
  std::vector<std::string> described;
  for (const auto& [name, feed] : feeds) {
    std::vector<std::string> languages;
    for (const SoundTrack& track : feed->sound_tracks)
      languages.push_back(fmt::format(R"({{"name": "{}", "pid": {}}})", track.name, track.pid));
    std::vector<std::string> captions;
    for (const std::string_view channel : feed->captions)
      captions.push_back(fmt::format(R"("{}")", channel));
    described.push_back(
        fmt::format(R"({{"name": "{}", "video": "{}", "video_codec": "{}", "intra_refresh": {}, )"
                    R"("sound": "{}", "sound_codec": "{}", "sound_lag_ms": {}, )"
                    R"("languages": [{}], "captions": [{}]}})",
                    name, feed->video.name, feed->video.codec, feed->has_intra_refresh,
                    feed->sound.name, feed->sound.codec, feed->sound_lag / 1ms,
                    fmt::join(languages, ", "), fmt::join(captions, ", ")));
  }
  return ReadyResponse::of(for_any_origin(
      {.content_type = "application/json",
       .body =
           fmt::format("{{\"due_ms\": {:.1f}, \"feeds\": [{}], \"delay_ms\": {}}}\n",
                       to_ms(due.time_since_epoch()), fmt::join(described, ", "), delay / 1ms)}));
}

HttpResponse redirect_to_watch() { return {.status = 308, .headers = {{"Location", "../watch"}}}; }

ReadyResponse access_response(Sharing sharing, std::chrono::seconds max_age) {
  return ReadyResponse::of(cacheable({}, sharing, fmt::format("max-age={}", max_age.count())));
}

bool accepts_gzip(const HttpRequest& request) {
  const std::string_view accepted = request.header("accept-encoding");
  const size_t at = accepted.find("gzip");
  // A weight may forbid it, and plain text is always safe.
  return at != std::string_view::npos && !accepted.substr(at).starts_with("gzip;");
}

HttpResponse refusal(int status, std::string_view reason) {
  HttpResponse response = for_any_origin({.status = status, .body = fmt::format("{}\n", reason)});
  if (status == 401) response.headers.emplace_back("WWW-Authenticate", "Bearer");
  if (status == 503) response.headers.emplace_back("Retry-After", "1");
  // Expired already. After a bare no-store, nginx 1.22 would not keep the next edge's answer
  // either.
  if (status == 404 || status == 503) response.headers.emplace_back("X-Accel-Expires", "@1");
  if (status == 405) response.headers.emplace_back("Allow", "GET, HEAD, OPTIONS");
  return response;
}

const Refusals& refusals() {
  const auto ready = [](int status, std::string_view reason) {
    return ReadyResponse::of(refusal(status, reason));
  };
  static const Refusals all{
      .not_found = ready(404, "This edge does not have that."),
      .unknown_feed =
          ready(404, "This edge serves no such feed. Name one, as in /TOKEN/feeds/NAME/live.m3u8."),
      .bad_reload =
          ready(400, "_HLS_msn and _HLS_part must name a segment and part that are due soon."),
      .no_playlist = ready(503, "This edge has not yet played enough for a playlist."),
      .no_feed = ready(503, "This edge has no feed now."),
      .has_gaps = ready(503, "This edge's playlist has gaps."),
      .left_behind = ready(404, "This feed has stopped, and others of its programme go on.")};
  return all;
}

HttpResponse preflight() {
  return for_any_origin({.status = 204,
                         .headers = {{"Access-Control-Allow-Headers", "Authorization, Range"},
                                     {"Access-Control-Max-Age", "86400"}}});
}

}  // namespace lockstep
