#pragma once

#include <chrono>

#include "os/http/piece.h"

// The headers of everything that viewers are sent.

namespace lockstep {

/// For a part or a segment, which never changes.
std::string media_head(size_t length);
std::string stream_head();

/// One playlist, as a client with or without gzip gets it.
struct PlaylistResponses {
  ReadyResponse plain;
  ReadyResponse gzipped;

  PlaylistResponses() = default;
  PlaylistResponses(const std::string& text, const std::string& gzipped_text,
                    std::chrono::seconds max_age);
};

/// No cache keeps it: another edge, or this one a moment later, may have a better answer.
HttpResponse refusal(int status, std::string_view reason);

/// Lets pages of any origin send a token in a header.
HttpResponse preflight();

}  // namespace lockstep
