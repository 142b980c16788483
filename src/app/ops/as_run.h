// Adds the record up. Every second in which a feed was on air is, for each site, each of its hosts
// and each of their outputs, one of three things: played, a gap with its cause, or unrecorded.
//
// Dates only choose the span and label the gaps. A change of leader can move them by weeks, so the
// sums first put all entries of a timeline on one `Dating`.
#pragma once

#include <map>
#include <unordered_set>

#include "core/telemetry/coverage.h"
#include "core/telemetry/spans.h"

namespace lockstep {

/// What was delivered during a span of capture time.
struct Account {
  std::uint64_t frames_played = 0;
  std::uint64_t frames_missed = 0;
  Duration spoiled{};
  /// While the feed was on air, neither frames nor gaps were recorded: the edge was down, had not
  /// yet joined, or has not been heard since.
  Duration unrecorded{};
  Duration worst_clock_error{};
  /// Cut to the span, and in order of time.
  std::vector<Entry> gaps;
};

struct HostReport {
  std::string name;
  Account account;
  std::map<std::string, Account> outputs;
};

struct SiteReport {
  std::string feed;
  std::string site;
  /// A frame counts as played if any host played it.
  Account account;
  std::vector<HostReport> hosts;
};

/// Takes entries in any order, and more than once.
class AsRun {
 public:
  AsRun(UtcTime from, UtcTime to) : from_(from), to_(to) {}

  /// An edge's frames show that the feed was on air only if `first_hand`, from a record that the
  /// operator named. Otherwise one edge could make all the others look absent.
  void add(const NodeEntry& named, bool first_hand = true);

  /// In order of feed and name. Entries for the last moments before `now` are still on their way,
  /// so nobody is blamed for those.
  [[nodiscard]] std::vector<SiteReport> sites(UtcTime now) const;

 private:
  /// From one start of a process: its own entries, or those of one of its outputs.
  struct Boot {
    Coverage frames;
    std::vector<Entry> stalls;
  };
  using Boots = std::map<std::uint32_t, Boot>;
  struct Host {
    Boots boots;
    std::map<std::string, Boots> outputs;
    std::unordered_set<std::uint64_t> seen;
  };
  struct Spell {
    Span span;
    Dating dating;
    /// If an edge played it: its frames' numbers, and the length of one.
    FrameNumber first = 0;
    FrameNumber last = 0;
    Duration frame{};
  };
  struct Feed {
    /// By a source's word, and by the frames that edges played.
    std::vector<Spell> on_air;
    std::vector<Spell> played;
    std::vector<Spell> no_input;
    std::vector<Spell> off_air;
    /// For each node, the entries that exclude and readmit it.
    std::map<std::string, std::vector<Entry>> exclusions;
    std::map<std::string, std::map<std::string, Host>> sites;
    std::unordered_set<std::string> hosts_of_sites;
  };
  class Accountant;

  void add_source_entry(Feed& feed, const Entry& entry) const;
  void add_spell(std::vector<Spell>& spells, const Entry& entry) const;

  UtcTime from_;
  UtcTime to_;
  std::map<std::string, Feed> feeds_;
};

}  // namespace lockstep
