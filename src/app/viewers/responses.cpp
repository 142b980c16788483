#include "app/viewers/responses.h"

#include <fmt/format.h>

namespace lockstep {
namespace {

constexpr const char* kTransportStream = "video/mp2t";

// Access rests on the token alone, never on cookies, so any page may ask.
HttpResponse for_any_origin(HttpResponse response) {
  response.headers.emplace_back("Access-Control-Allow-Origin", "*");
  return response;
}

}  // namespace

std::string media_head(size_t length) {
  return for_any_origin({.content_type = kTransportStream,
                         .headers = {{"Cache-Control", "public, max-age=3600, immutable"}}})
      .head(length);
}

std::string stream_head() {
  // The header asks nginx to pass each frame on as it comes.
  return for_any_origin(
             {.content_type = kTransportStream, .headers = {{"X-Accel-Buffering", "no"}}})
      .head(std::nullopt);
}

PlaylistResponses::PlaylistResponses(const std::string& text, const std::string& gzipped_text,
                                     std::chrono::seconds max_age) {
  HttpResponse response = for_any_origin(
      {.content_type = "application/vnd.apple.mpegurl",
       .body = text,
       .headers = {{"Cache-Control", fmt::format("public, max-age={}", max_age.count())},
                   {"Vary", "Accept-Encoding"}}});
  plain = ReadyResponse::of(response);
  response.body = gzipped_text;
  response.headers.emplace_back("Content-Encoding", "gzip");
  gzipped = ReadyResponse::of(response);
}

HttpResponse refusal(int status, std::string_view reason) {
  HttpResponse response = for_any_origin({.status = status, .body = fmt::format("{}\n", reason)});
  if (status == 401) response.headers.emplace_back("WWW-Authenticate", "Bearer");
  if (status == 405) response.headers.emplace_back("Allow", "GET, HEAD, OPTIONS");
  return response;
}

HttpResponse preflight() {
  return for_any_origin({.status = 204,
                         .headers = {{"Access-Control-Allow-Headers", "Authorization, Range"},
                                     {"Access-Control-Max-Age", "86400"}}});
}

}  // namespace lockstep
