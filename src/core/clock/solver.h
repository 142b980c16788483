#pragma once

// Only a node that sees all links can fit them together and compare the trusted clocks, and the
// leading source already hears from everyone. A round runs in slices, so that it never holds up the
// feed.
//
// In a crowd a round takes long and reports are far apart, so a node that waits to lock must not
// also wait for those. It gets its roster before the solve, every answer twice, and is settled by
// the first round that can, whether or not it has reported again. If it asks once more, that answer
// was lost, and it has it again at once.

#include <map>

#include "core/clock/mesh.h"
#include "core/clock/neighbours.h"
#include "core/clock/rosters.h"
#include "core/clock/trusted_clocks.h"

namespace lockstep {

/// The leading source's part: it gathers every node's report, solves them together in rounds, and
/// answers each. All that it needs is in the reports, so a new leader carries on without a step.
class Solver {
 public:
  using Answers = std::vector<std::pair<NodeId, Solution>>;

  /// `own_mapping` is the source's, and is read at each round. `has_founded`: that is the
  /// timeline's origin.
  Solver(NodeId self, const Line& own_mapping, bool has_founded, const KnowsRight& knows_right);

  void handle_report(LocalTime now, const Sender& sender, ClockReport report);
  void advance(LocalTime now);
  [[nodiscard]] Answers take_answers() { return std::exchange(answers_, {}); }
  [[nodiscard]] LocalTime next_wake() const { return next_wake_; }

 private:
  struct Arrival {
    ClockReport report;
    LocalTime at = kLongAgo;
  };
  struct Member {
    Sender sender;
    Arrival latest;
    /// Waits for the next round, so that a round sees one report throughout.
    std::optional<Arrival> waiting;
    bool answered = true;
    /// The roster that it has been sent since its last report.
    std::optional<std::uint32_t> sent_roster;
    /// What it was last settled by while it waited, and when.
    std::optional<std::pair<LocalTime, Solution>> settled;
    /// It is an edge, and still has its right, which other edges cannot know.
    bool is_for_rosters = false;
    LocalTime era_seen{};
    /// Its place in this round's mesh, if its report is recent enough to have one.
    std::optional<std::uint32_t> index;
    /// It is kept until the cast changes.
    Roster roster;
    std::uint64_t roster_cast = 0;

    [[nodiscard]] const ClockReport& report() const { return latest.report; }
  };
  /// Moves every mapping alike.
  struct Shift {
    Duration offset{};
    double rate = 0;
  };

  Work round();
  Work take_in_reports();
  void recall_corrections();
  Work build_mesh();
  Work consult_dates();
  [[nodiscard]] Duration distance_of_region(size_t index) const;
  [[nodiscard]] Shift anchor() const;
  Work list_edges();
  Work send_rosters();
  Work answer_all();
  Work repeat(Answers answers);
  /// With the member's roster, if it needs that.
  [[nodiscard]] Solution begin_answer(Member& member);
  [[nodiscard]] bool is_crowd() const;
  /// Of a crowd, it is waiting to lock.
  [[nodiscard]] bool is_waiting(const Member& member) const;
  [[nodiscard]] bool is_ready(const Member& member, const Roster& roster) const;
  [[nodiscard]] Duration correction_for(const Member& member) const;
  [[nodiscard]] bool is_present(const Member& member) const;
  [[nodiscard]] Line corrected(const Member& member) const;
  [[nodiscard]] bool is_connected(const Member& member) const;
  [[nodiscard]] Duration report_every() const;
  [[nodiscard]] Duration shortest_round() const;

  NodeId self_;
  const Line& own_mapping_;
  bool has_founded_;
  const KnowsRight& knows_right_;
  Answers answers_;

  std::map<NodeId, Member> members_;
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
  /// A hash of all that the rosters depend on.
  std::uint64_t cast_ = 0;
  Rosters rosters_;
  std::uint64_t rosters_cast_ = 0;
  /// When most of a crowd was last waiting to lock, and whether that was of late.
  LocalTime most_waited_at_ = kLongAgo;
  bool is_starting_ = false;
  Mesh mesh_;
  std::vector<DateVerdict> verdicts_;
  std::optional<Work> round_;
};

}  // namespace lockstep
