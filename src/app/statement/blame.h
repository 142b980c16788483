#pragma once

// Says whose fault each of a site's gaps was. Money hangs on the word, so it is `ours` or `theirs`
// only where the signed record shows it, and otherwise `unknown`. A line that fails between two
// companies shows nothing, whichever end it failed at (journal/statements.md).

#include <map>

#include "core/account/account.h"

namespace lockstep {

enum class Blame : std::uint8_t { kOurs, kTheirs, kUnknown };
inline constexpr std::array<std::string_view, 3> kBlameNames{"ours", "theirs", "unknown"};

/// When one feed was there to be had, by the word of the sources, other sites and hubs.
class Airtime {
 public:
  /// Takes the feed's entries in any order, and more than once.
  void add(const NodeEntry& named, std::string_view site);

  /// Each is empty if the entries' dates cannot be compared.
  struct Times {
    Spans on_air;
    Spans played_elsewhere;
    /// Up to the last time on air: no source published, and no other site played.
    Spans unmade;
    /// A hub's process had just been replaced, and the site had been receiving from it until then.
    Spans calling_again;
  };
  [[nodiscard]] Times times() const;

 private:
  /// By node, so that each entry can extend the last.
  using ByNode = std::map<std::string, std::vector<Span>>;

  /// One start of a hub, as the site's host.
  struct Boot {
    UtcTime first_entry = kAllTime.to;
    UtcTime played_until{};
  };

  [[nodiscard]] Spans calling_again() const;

  /// By host, and by boot.
  std::map<std::string, std::map<std::uint32_t, Boot>> hubs_;
  ByNode on_air_;
  ByNode played_;
  /// By timeline.
  std::map<std::uint32_t, Duration> date_offsets_;
  bool has_two_dates_ = false;
};

struct BlamedGap {
  Span span;
  /// Nothing for a time in which the record does not show whether frames were missed.
  std::optional<std::uint64_t> frames;
  std::string cause;
  Blame blame = Blame::kUnknown;
  std::string_view evidence;
};

/// The site's gaps, and its unrecorded and unknown times, in order.
std::vector<BlamedGap> blame_gaps(const SiteReport& site, const Airtime::Times& feed);

}  // namespace lockstep
