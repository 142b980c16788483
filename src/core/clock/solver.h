#pragma once

#include <functional>

#include "core/clock/mesh.h"
#include "core/clock/rosters.h"
#include "core/clock/trusted_clocks.h"

namespace lockstep {

/// The leading source's part: it gathers every node's report, solves them together in rounds, and
/// answers each. All that it needs is in the reports, so a new leader carries on without a step.
class Solver {
 public:
  using Deliver = std::function<void(LocalTime, NodeId, const Solution&)>;

  /// `own_mapping` is the source's, and is read at each round.
  Solver(NodeId self, const Line& own_mapping, std::uint64_t seed, Deliver deliver);

  void handle_report(LocalTime now, const Sender& sender, ClockReport report);
  void advance(LocalTime now);
  [[nodiscard]] LocalTime next_wake() const { return next_wake_; }

 private:
  /// Moves every mapping alike.
  struct Shift {
    Duration offset{};
    double rate = 0;
  };

  Work round();
  Work take_in_reports();
  void recall_corrections();
  Work build_mesh();
  void consult_dates();
  [[nodiscard]] Shift anchor() const;
  Work answer_all();
  [[nodiscard]] bool is_ready(const Member& member) const;
  [[nodiscard]] Duration correction_for(const Member& member) const;
  [[nodiscard]] bool is_present(const Member& member) const;
  [[nodiscard]] Line corrected(const Member& member) const;
  [[nodiscard]] bool is_connected(const Member& member) const;
  [[nodiscard]] Duration report_every() const;
  [[nodiscard]] Duration shortest_round() const;

  NodeId self_;
  const Line& own_mapping_;
  Random random_;
  Deliver deliver_;

  Members members_;
  /// What trusted clocks have shown this source, and what nodes say that they showed an earlier
  /// one.
  RegionCorrections corrections_;
  RegionCorrections recalled_;
  LocalTime last_newcomer_{};
  LocalTime now_{};
  LocalTime round_began_ = kLongAgo;
  LocalTime next_round_ = kLongAgo;
  LocalTime next_wake_ = kNever;

  // Of the round in progress.
  std::vector<Member*> solved_;
  Mesh mesh_;
  std::vector<DateVerdict> verdicts_;
  std::optional<Work> round_;
};

}  // namespace lockstep
