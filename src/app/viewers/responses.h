#pragma once

// The headers of everything that viewers are sent.

#include <chrono>

#include "core/base/time.h"
#include "core/hls/description.h"
#include "os/http/piece.h"

namespace lockstep {

/// To whom a cache may pass a response on.
enum class Sharing : std::uint8_t {
  /// Whoever asks for the same URL: the token is in it, or none is needed.
  kByUrl,
  /// Only those who send the same Authorization header.
  kByToken,
};

struct CacheableResponse {
  ReadyResponse by_url;
  ReadyResponse by_token;

  [[nodiscard]] const ReadyResponse& of(Sharing sharing) const {
    return sharing == Sharing::kByUrl ? by_url : by_token;
  }
};

/// For a part or a segment, which never changes.
std::string media_head(size_t length, Sharing sharing);
ReadyResponse media_response(std::vector<Piece> body, Sharing sharing);
const Piece& stream_head();

/// One playlist, as a client with or without gzip gets it.
struct PlaylistResponses {
  CacheableResponse plain;
  CacheableResponse gzipped;

  PlaylistResponses() = default;
  PlaylistResponses(const std::string& text, const std::string& gzipped_text,
                    std::chrono::seconds max_age);
};

/// Lists a programme's renditions.
ReadyResponse multivariant_response(std::string text, Sharing sharing);

/// The watch page or one of its scripts. Null if `file` is neither.
const ReadyResponse* watch_response(std::string_view file, const HttpRequest& request,
                                    Sharing sharing);
/// For players that keep in step: the date that is due at the edges now, and how far behind to be.
/// It also describes the feeds that they may play, by name.
ReadyResponse time_response(
    UtcTime due, Duration delay,
    std::span<const std::pair<std::string_view, const FeedDescription*>> feeds);
/// Sends a browser from the page's address with a slash at its end to the one without.
HttpResponse redirect_to_watch();
/// Tells a proxy that it may serve this token from its cache.
ReadyResponse access_response(Sharing sharing, std::chrono::seconds max_age);

bool accepts_gzip(const HttpRequest& request);

/// No cache keeps it: another edge, or this one a moment later, may have a better answer.
HttpResponse refusal(int status, std::string_view reason);

/// Those after which the connection stays open.
struct Refusals {
  ReadyResponse not_found;
  ReadyResponse unknown_feed;
  ReadyResponse bad_reload;
  ReadyResponse no_playlist;
  ReadyResponse no_feed;
  ReadyResponse has_gaps;
  ReadyResponse left_behind;
};
const Refusals& refusals();

/// Lets pages of any origin send a token in a header.
HttpResponse preflight();

}  // namespace lockstep
