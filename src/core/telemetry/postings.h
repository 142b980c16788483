// An entry bears the site that its host was of when a source took it, and that may be seconds or
// hours after the frames were played. The sources' claims say which site it was of at the time.
#pragma once

#include "core/telemetry/account.h"

namespace lockstep {

/// A span of capture time in which a host played for one site.
struct Posting {
  std::string site;
  Span span;
  Dating dating;

  /// Its span on other dates, unless those are of another timeline.
  [[nodiscard]] std::optional<Span> on(const Dating& other) const;
};

/// The host's postings at sites other than `site`, as far as the sources' record reaches.
std::vector<Posting> postings_away(const FeedRecord& feed, const std::string& host,
                                   const std::string& site);

/// Moves the frames and stalls that lie in `posting` between two records of one host.
void repost(const Posting& posting, HostRecord& from, HostRecord& to);

}  // namespace lockstep
