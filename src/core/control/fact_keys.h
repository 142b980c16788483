#pragma once

// What the log's facts mean. Keys and values are stored and signed, so neither may change, and
// fields may only be appended. No name has a slash.
//
//   table/plan                 PlanFact; it is there once rights have been stated
//   table/feed/FEED            a feed of the plan
//   table/slate/FEED           the plan gives that feed a slate
//   table/host/HOST            HostFact
//   table/hub-taker/HOST       that host is a taker at a hub, and so has a channel
//   table/site/SITE/[EDGE]     a site, and each of its hosts; a taker's Selections follow `true`
//   table/group/GROUP/[NAME]   a group, and each site or edge in it; see hubs.h too
//   table/clock/HOST           the region in which its clock is trusted
//   table/match/MATCH          MatchFact, as it is planned
//   table/grants/HOLDER        GrantsFact
//   table/selection/HOLDER     its Selections
//   table/hours/SITE           its opening hours, as text
//   table/title/NAME           what pages call that site or match
//   table/seal                 Rights::seal
//   table/taker-secret/TAKER   Rights::taker_secrets
//   planned/table/...          what the applied plan itself says there; see overlay.h
//   pass/FEED                  only in the view of an edge with a right to the feed
//   stamp                      TableStamp of the last change to the table
//   seen/STAMP                 a table that the one in force was made from
//   end/MATCH                  where `extend` or `end` has put a match's end
//   control/FEED/KIND/SUBJECT  ControlFact; the feed is * for all that have none of their own
//   control/FEED/breaks/MATCH  the Periods in which it was over, until an `extend` came
//   mute/NAME                  MuteFact
//   host/EDGE/past             PastFact
//   host/HOST/...              for that host alone, such as its part of the plan
//   all/...                    for every node
//   salt                       keeps an edge from guessing another's view by its hash
//
// A later release that adds a fact under all/, host/ or control/ needs no change here, since
// views.h sends those to the right edges. Any other new key stays with the servers.

#include "core/control/rights.h"
#include "core/log/facts.h"

namespace lockstep {

namespace fact {

inline constexpr std::string_view kTable = "table/";
inline constexpr std::string_view kPlan = "table/plan";
inline constexpr std::string_view kFeed = "table/feed/";
inline constexpr std::string_view kSlate = "table/slate/";
inline constexpr std::string_view kHost = "table/host/";
inline constexpr std::string_view kHubTaker = "table/hub-taker/";
inline constexpr std::string_view kSite = "table/site/";
inline constexpr std::string_view kGroup = "table/group/";
inline constexpr std::string_view kClock = "table/clock/";
inline constexpr std::string_view kMatch = "table/match/";
inline constexpr std::string_view kGrants = "table/grants/";
inline constexpr std::string_view kSelection = "table/selection/";
inline constexpr std::string_view kHours = "table/hours/";
inline constexpr std::string_view kTitle = "table/title/";
inline constexpr std::string_view kSeal = "table/seal";
inline constexpr std::string_view kTakerSecret = "table/taker-secret/";
inline constexpr std::string_view kPlanned = "planned/";
inline constexpr std::string_view kPass = "pass/";
inline constexpr std::string_view kStamp = "stamp";
inline constexpr std::string_view kEnd = "end/";
inline constexpr std::string_view kControl = "control/";
inline constexpr std::string_view kMute = "mute/";
inline constexpr std::string_view kForHost = "host/";
inline constexpr std::string_view kForAll = "all/";
/// A 16-bit number: the lowest level of the wire that every host has.
inline constexpr std::string_view kWireLevel = "all/wire-level";
inline constexpr std::string_view kSalt = "salt";

inline std::string key(std::string_view prefix, std::string_view name) {
  return std::string(prefix).append(name);
}
inline std::string key(std::string_view prefix, std::string_view name, std::string_view more) {
  return key(prefix, name).append("/").append(more);
}
/// The word between slashes at that place, counted from zero. Empty if there is none.
std::string_view word(std::string_view key, size_t place);

std::string seen(UtcTime stamp);
std::string_view word_for(RecordKind control);
std::string control(std::string_view feed, RecordKind kind, std::string_view subject = {});
/// It is among the controls, since a source may sign those and edges are told them.
inline std::string breaks(std::string_view feed, std::string_view match) {
  return key(kControl, feed, key("breaks/", match));
}
/// The pages of a host's part. The admitting key's last one is kept beside an operator's later one.
inline std::string part(std::string_view host, bool is_by_operator) {
  return key(kForHost, host, is_by_operator ? "operators-part" : "part");
}

}  // namespace fact

struct PlanFact {
  bool is_complete = false;
  UtcTime applied_at{};
  UtcTime planned_at{};

  static auto fields(auto& self) {
    return std::tie(self.is_complete, self.applied_at, self.planned_at);
  }
};

struct HostFact {
  Role role = Role::kEdge;
  std::string region;
  std::string site;
  /// Nothing for all of the plan's.
  std::optional<std::vector<std::string>> feeds;
  Duration lag{};

  static auto fields(auto& self) {
    return std::tie(self.role, self.region, self.site, self.feeds, self.lag);
  }
};

struct MatchFact {
  std::vector<std::string> feeds;
  Period period;

  static auto fields(auto& self) { return std::tie(self.feeds, self.period); }
};

struct GrantsFact {
  struct Feed {
    std::string name;
    Period period;
    GrantExceptions exceptions;

    auto operator<=>(const Feed&) const = default;
    static auto fields(auto& self) { return std::tie(self.name, self.period, self.exceptions); }
  };

  std::vector<Feed> feeds;
  std::vector<std::string> matches;

  static auto fields(auto& self) { return std::tie(self.feeds, self.matches); }
};

/// Names one state of the table, so that a file can say which it was made from.
struct TableStamp {
  /// A date, but only as a serial number.
  UtcTime serial{};
  std::string signed_by;
  /// Releases before the log let a table replace all that were dated before this.
  UtcTime covers_before{};
  bool is_from_before_log = false;

  static auto fields(auto& self) {
    return std::tie(self.serial, self.signed_by, self.covers_before, self.is_from_before_log);
  }
};

/// A pin, ban, latency or off-air.
struct ControlFact {
  /// False overrides the control for all feeds, or for off-air the plan.
  bool in_force = true;
  /// The relay of a pin.
  std::string argument;
  Duration latency{};
  /// From when it was given. Only off-air goes by it.
  Period period;
  std::string signed_by;

  static auto fields(auto& self) {
    return std::tie(self.in_force, self.argument, self.latency, self.period, self.signed_by);
  }
};

/// What opens a feed's sealed settings in an edge's file: its name, a slash and a secret.
std::string pass_for(const SecretSeed& seal, std::string_view feed);

/// The facts under table/, with all that follows from them for hubs.
FactMap facts_of(const Rights& table);
/// As it was stated, so without the ends that commands have moved. All its lists are in order.
/// Nothing if none was stated.
std::optional<Rights> table_in(const FactMap& facts);
/// Its matches, with the ends that are in force. One that waits for its `end` gives way to the next
/// match on any of its feeds, so that a forgotten command does not give that one away.
std::vector<Rights::Match> matches_in_force(const FactMap& facts);
/// In order.
std::vector<Period> breaks_in(const FactMap& facts, std::string_view feed, std::string_view match);

/// Makes `table` the one in force. A match keeps an end that a command has moved, unless the table
/// changes that match.
std::vector<Edit> edits_for_table(const FactMap& facts, const FactMap& table,
                                  const TableStamp& stamp, std::span<const UtcTime> made_from = {});
/// A serial number that no table in the log has had.
UtcTime next_serial(const FactMap& facts, UtcTime date);

/// Gives or undoes a control for `feed`, which may be kEvery.
std::vector<Edit> edits_for_control(const FactMap& facts, const ControlRecord& control,
                                    std::string_view feed, Period period,
                                    const std::string& signed_by);

}  // namespace lockstep
