// Whether a host could play a match, from its check-ins alone. Without a right it gets no byte of
// the feed and keeps no feed time, so "ready" means that nothing is known to stand in the way.
#pragma once

#include "core/host/check_in.h"

namespace lockstep {

/// The worst comes first.
enum class Readiness : std::uint8_t { kNotReady, kAtRisk, kAwaited, kReady };

std::string_view readiness_name(Readiness readiness);

struct Verdict {
  Readiness readiness = Readiness::kReady;
  /// Follows the host's name. Empty if it is ready.
  std::string why;
  /// Of a site that is muted or closed, now or at the kick-off.
  bool is_quiet = false;
};

/// What a host's feeds would ask of it. Zero where that is not known.
struct MatchDemand {
  Duration latency{};
  double bps = 0;
};

class ReadinessJudge {
 public:
  /// `progress` is the source's own.
  ReadinessJudge(const AttendanceSheet& sheet, LogProgress progress, LocalTime now);

  // `host` is a place among the plan's hosts.
  [[nodiscard]] Verdict of_presence(size_t host) const;
  /// By its last check-in, however old. It is kAwaited while the last change is on its way.
  [[nodiscard]] Verdict of_plan(size_t host) const;
  [[nodiscard]] Verdict of_edge(size_t host, const MatchDemand& demand) const;
  /// Whether a receiver would get one of the match's feeds from the host, if it is owed that feed.
  [[nodiscard]] Verdict of_way_out(size_t host, const std::string& feed, const Rights::Match& match,
                                   const RightsIndex& rights) const;

 private:
  [[nodiscard]] Verdict of_latency(const CheckIn& said, Duration latency) const;
  [[nodiscard]] Verdict of_line(const CheckIn& said) const;

  const AttendanceSheet& sheet_;
  LogProgress progress_;
  LocalTime now_;
  /// Each relay's round trip to its nearest source.
  std::unordered_map<NodeId, Duration> relays_;
};

}  // namespace lockstep
