#pragma once

// The one rule by which a node gets each symbol in time.
//
// Its suppliers stand on a ladder. The main one sends every symbol at once. Each backup sends
// whatever the node still lacks at a set time before the deadline: late enough that those above it
// have had their chance, and no later than its own last one. Nothing has to notice a failure. A
// relay that dies, starves, lies or trickles leaves symbols lacking, and the next rung sends them.
//
// With slack, nothing is lacking by then, and backups cost nothing. With less, they fill the holes
// that the main supplier is still repairing. Where there is no time to ask at all, the first backup
// sends everything. So the flow is the least that would survive the loss of any one supplier now.
//
// All rungs on a line share its rate. The carriers keep what they use, and backups get the rest.

#include <set>

#include "core/pull/supplier.h"

namespace lockstep {

/// For an edge to verify a frame, or a relay to pass a symbol on.
inline constexpr Duration kHandlingTime = 5ms;
/// A supplier lags if it has left holes worth this much of the feed.
inline constexpr Duration kLag = 100ms;

/// What a plan is made from, besides its suppliers.
struct Situation {
  LocalTime now;
  const Beacon& beacon;
  /// What this node and all below it need.
  Demand demand;
  bool is_edge = true;
  /// What each of this node's lines carries, where that is stated or found out.
  std::vector<std::optional<double>> line_bps;
  /// The lines whose queue is filled by other traffic, or by the clumps that jitter makes.
  std::set<LineIndex> crowded_lines;
  /// The lines that the feeds themselves have just overfilled.
  std::set<LineIndex> overfilled_lines;
  /// Limits that have been seen on one path alone.
  std::map<Path, double> path_bps;
  /// What all lines together may bring, where that is stated.
  std::optional<double> host_bps;
  /// Of late.
  double largest_frame_bytes = 0;
  /// By line, as in Ration.
  std::array<double, kMaxLines> keyframe_bps{};

  [[nodiscard]] std::optional<double> capacity_of(Path path) const;
};

/// How well the main supplier's flow is going, from the best to the worst.
enum class MainState : std::uint8_t {
  kSending,
  /// It sends nothing, so there are no repairs to wait for. The source may be what has stopped.
  kQuiet,
  /// The feed goes on, and it has left much of it lacking. It needs only as much of its line as it
  /// uses.
  kBehind,
  /// It does not answer either. Others may have died with it.
  kSilent,
};

/// The suppliers that a node has chosen.
struct Ladder {
  /// The main supplier first. Any others add their lines to its line, which is too thin alone.
  std::vector<Supplier*> carriers;
  /// In the order in which they are asked.
  std::vector<Supplier*> backups;
  MainState main_state = MainState::kSending;
};

struct Rung {
  Supplier* supplier = nullptr;
  Terms terms;
  /// It is sent orders while anything is lacking that is due within this.
  Duration asked_from{};
};

/// How a backup would cover for a main supplier.
enum class Cover : std::uint8_t {
  /// It can be asked for what the main one fails to bring.
  kOnRequest,
  /// There is no time to ask, so it has to send everything.
  kAlways,
  /// Its symbols come too late.
  kNone,
};

/// All that decides it, so that the doctor can ask about suppliers that it has only visited.
struct CoverTimes {
  /// How long before its deadline a symbol is here from each, when it is sent at once.
  Duration main_lead{};
  Duration backup_lead{};
  Duration backup_round_trip{};
  /// How long before its deadline it has to be here.
  Duration needed_lead = kHandlingTime;
};

[[nodiscard]] Cover cover_of(const CoverTimes& times);
/// How long before their deadline most frames are here from it. Suppliers are judged by this, since
/// the worst cases of several hops seldom meet, and one that brings nearly every frame is far
/// better than none.
[[nodiscard]] Duration usual_lead(const Situation& situation, const Supplier& supplier);
[[nodiscard]] bool is_in_time(const Situation& situation, const Supplier& supplier);
/// Whether `backup` could send a frame and repair it before the first try by `main` is here, as
/// when that is behind a long queue.
[[nodiscard]] bool is_outrun(const Situation& situation, const Supplier& main,
                             const Supplier& backup);
/// By how much its frames come too late for parity to be gathered in groups of a good size.
[[nodiscard]] Duration lack_of_slack(const Situation& situation, const Supplier& supplier);
[[nodiscard]] Cover cover_of(const Situation& situation, const Supplier& backup,
                             const Supplier& main);
/// Whether `backup` would cover on request, if `main` became or stayed the main supplier.
[[nodiscard]] bool could_be_asked(const Situation& situation, const Supplier& backup,
                                  const Supplier& main);
/// How much longer the latency would have to be for a backup to have a round of repair too.
[[nodiscard]] Duration shortfall_of(const Situation& situation, const Supplier& backup,
                                    const Supplier& main);
/// Whether a backup's uplink would do if all who share this node's main supplier turned to it.
[[nodiscard]] bool has_room_as_backup(const Supplier& backup);
/// In feeds, and in bits a second: what carries the feed in comfort.
inline constexpr double kComfortable = 1.35;
[[nodiscard]] double comfortable_bps(const Beacon& beacon);

/// Carriers first. A backup that could add nothing but bytes is left out.
[[nodiscard]] std::vector<Rung> make_plan(const Situation& situation, const Ladder& ladder);

}  // namespace lockstep
