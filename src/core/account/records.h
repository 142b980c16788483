// One feed's entries, sorted by who made them. Nothing here is cut to a span or reasoned about, so
// entries can come in any order.
#pragma once

#include <map>
#include <optional>

#include "core/account/runs.h"

namespace lockstep {

/// The subject of a kFeedOpenedEntry, if the edge opened the feed as soon as its process started.
inline constexpr std::string_view kWithProcess = "with the process";

/// The cause of a gap whose frames the edge had on time.
inline constexpr std::string_view kNoOutputTookIt = "no output took it";
/// The usual cause of an output's gap.
inline constexpr std::string_view kOutputFailed = "the output was blocked or broken";
/// Its cause if its receivers still held the frames when either end hung up. Up to 0.5.0 those had
/// the usual one.
inline constexpr std::string_view kTakenBack = "a hang-up took it back";
/// Its cause if the last receiver hung up on a working stream, and nobody has called since.
inline constexpr std::string_view kReceiverLeft = "its receiver had hung up";
/// Its cause if it had no receiver, though its taker had just called.
inline constexpr std::string_view kReceiverCalled = "it had no receiver, after a call";
/// Its cause if it could not listen for calls.
inline constexpr std::string_view kPortFailed = "its port could not be opened";
/// The cause of a gap whose frames may have reached the decoder, or may not have been wanted.
inline constexpr std::string_view kFateUnknown = "their fate is unknown";
/// The subject of played frames that were only on offer to viewers, none of whom was there.
inline constexpr std::string_view kUnwatched = "unwatched";

/// A span on the dates of the entry that told of it.
struct Spell {
  Span span;
  Dating dating;
  /// The source expected to go on, so the feed stays owed if no more is heard from it.
  bool goes_on = false;
  std::uint8_t format = kRecordFormat;
  /// Of time on air.
  std::uint64_t frames = 0;
  /// Of time that a source has worked out from the log: how much of the log it had.
  LogPlace decided;
  /// Of time on air, as in Entry.
  Duration unevenness{};

  [[nodiscard]] Duration frame_time() const {
    return frames > 0 ? from_seconds(to_seconds(span.length()) / static_cast<double>(frames)) : 0s;
  }
};

using Spells = std::vector<Spell>;

/// What the sources published, and which decisions were in force.
struct FeedRecord {
  void add_from_source(const Entry& entry);
  /// Any edge's frames show which of two sources was followed. They show that the feed was on air
  /// only if `is_trusted`, or one edge could make all the others look absent.
  void add_from_edge(const Entry& entry, bool is_trusted);
  /// The time on air that best shows the pace before `date`. It may be empty.
  [[nodiscard]] Spell published_before(UtcTime date) const;
  /// How many frames these dates hold, at that pace.
  [[nodiscard]] std::uint64_t frames_in(const Span& dates) const;

  Spells on_air;
  Spells apart;
  // The parts of `on_air`.
  Spells slate;
  Spells without_slate;
  Spells no_input;
  Spells off_air;
  /// The parts of that which no leader saw.
  Spells off_air_by_log;
  Spells rested;
  // As kUnledEntry says.
  Spells unled;
  Spells frozen;
  Spells due;
  /// The parts of `due` that overrule a source's word that the feed was off air.
  Spells due_after_all;
  Spells undecided;
  /// By name, each as it was last stated.
  std::map<std::string, Entry> matches;
  /// The moments at which a leader gave new terms, as it does on taking the lead.
  Spells led;
  /// For each edge, the entries that say what it was owed. Those for all edges have no name.
  std::map<std::string, std::vector<Entry>> terms;

  Spells played_by_any;
  // By the word of trusted edges.
  Coverage played;
  Spells heard_no_input;
  Spells restarts;

  /// Dates that are owed whatever the entries say, as those of a match are.
  Span owed_throughout{};
  /// The record has later days, which were not read.
  bool is_cut_short = false;
};

/// A time in which an edge ran, and had nothing to play.
struct Stall {
  /// Up to format 3 its frames are the edge's guess. Otherwise it has none.
  Run run;
  Duration frame_time{};
  Duration unevenness{};
  /// The last that the edge had heard from the source was that it had no input.
  bool is_pause = false;
  bool is_before_first_frame = false;
};

/// From one start of a process: its own entries, or those of one of its outputs.
struct BootRecord {
  Coverage frames;
  std::vector<Stall> stalls;
  /// From the end of its last played entry, for as long as it may have played on unrecorded.
  std::optional<Spell> untold;
  std::uint8_t format = kRecordFormat;
};

using Boots = std::map<std::uint32_t, BootRecord>;

/// What one edge did.
struct HostRecord {
  /// Takes each entry once. `longest_run` is as for Coverage::add().
  void add(const NodeEntry& named, Duration longest_run = kForever);

  Boots boots;
  std::map<std::string, Boots> outputs;
  std::vector<Entry> output_changes;
  // The times of its entries that say kByName, and of the others.
  Spells by_name;
  Spells not_by_name;
  Spells unneeded;
  Spells maybe_unneeded;
  /// The first moment after each.
  Spells holes;
  /// The times of its entries, by the site that it was of when a source took them.
  std::map<std::string, Spells> sites;
  /// A host goes by its own name until it has heard of its site, and that makes no site of it.
  bool own_name_is_no_site = false;
  /// Its entries for later times are still on their way, so nobody is blamed for those.
  UtcTime told_until = kAllTime.to;
};

}  // namespace lockstep
