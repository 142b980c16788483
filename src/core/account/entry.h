// The as-run record is a list of entries, in which each node tells what it did. An edge tells what
// it played, which numbers it skipped, and when it ran with nothing to play. The leading source
// tells when it published, and which decisions were in force. account.h makes figures of them.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "core/account/spans.h"
#include "core/base/event.h"
#include "core/base/frame.h"
#include "core/base/identity.h"
#include "core/feed/cause.h"

namespace lockstep {

/// Up to format 3 an edge guessed how many frames a stall had cost, and listed its outputs.
inline constexpr std::uint8_t kRecordFormat = 4;

/// An edge delivered `frames` frames that were captured between `from` and `to`.
inline constexpr std::string_view kPlayedEntry = "played";
/// The subject of such an entry, if its source signed those frames as a slate's or a looped file's.
inline constexpr std::string_view kSlate = "slate";
/// Its subject if the frames left after their window, as an output's URL allows. An edge's own gaps
/// have them too.
inline constexpr std::string_view kWrittenLate = "written late";
/// Its subject if the frames were ready on time but went to no output, since it was not their
/// feed's turn on the site's channel. The channel reports them as an output of this name would.
inline constexpr std::string_view kStandingBy = "standing by";
/// The message of any other entry of a host's play, if the feed had a decoder of its own there, and
/// not only a turn on the channel.
inline constexpr std::string_view kByName = "by name";
/// The edge lacked the feed from `from` until `to`, but had no output for it: its channel gave out
/// another.
inline constexpr std::string_view kUnneededEntry = "unneeded";
/// The same, but its channel was silent, and may have missed a switch to this feed.
inline constexpr std::string_view kMaybeUnneededEntry = "maybe_unneeded";
/// An edge skipped `frames` frames, which were captured somewhere between `from` and `to`.
inline constexpr std::string_view kGapEntry = "gap";
/// Pictures that no number stands for are absent before the frame that was captured at `from`.
/// They take no time there if the feed has leapt over them. An edge tells of one hole a second.
inline constexpr std::string_view kHoleEntry = "hole";
/// An edge ran, and had nothing to play from `from` until `to`.
inline constexpr std::string_view kStalledEntry = "stalled";
/// The same before its first frame. It counts as a stall where the feed was owed.
inline constexpr std::string_view kWaitingEntry = "waiting";
/// From `from` until `to` an edge had `bytes` and `least_spare`.
inline constexpr std::string_view kReceivedEntry = "received";
/// At `from` an edge opened the feed. It has no outputs but those that it opens from then on.
inline constexpr std::string_view kFeedOpenedEntry = "feed_opened";
/// An output's first frame was captured at `from`.
inline constexpr std::string_view kOutputOpenedEntry = "output_opened";
/// Its last frame ended at `from`.
inline constexpr std::string_view kOutputClosedEntry = "output_closed";
/// The leading source had input from `from` until `to`.
inline constexpr std::string_view kOnAirEntry = "on_air";
/// It had none, and should have.
inline constexpr std::string_view kNoInputEntry = "no_input";
/// It had none, as the operator had announced. Or a match had ended, and no source led.
inline constexpr std::string_view kOffAirEntry = "off_air";
/// No source led from `from` until `to`, and the feed was off air but for what was due. Frame
/// numbers that pass over this time stand for no frames.
inline constexpr std::string_view kRestedEntry = "rested";
/// No source published from `from`, when the running nodes last heard one, until this one began to.
inline constexpr std::string_view kUnledEntry = "unled";
/// The subject of such an entry if this source led, and was frozen. Another may have taken over.
inline constexpr std::string_view kWasFrozen = "frozen";
/// The plan had a match from `from` until `to`, which began while no source led.
inline constexpr std::string_view kDueEntry = "due";
/// The subject of such an entry, for any time on air that the last word of a leader does not
/// foretell.
inline constexpr std::string_view kAfterAll = "after all";
/// The log was renewed while the source was away, so it cannot say what was decided from `from`
/// until `to`.
inline constexpr std::string_view kUndecidedEntry = "decisions_lost";
/// The plan had the match named by `subject` on this feed from `from` until `to`.
inline constexpr std::string_view kMatchEntry = "match";

/// Up to format 3: until its next such entry, an edge had the outputs whose tags are in `message`.
/// That is empty if they were too many.
inline constexpr std::string_view kOutputsEntry = "outputs";
/// Stored records may hold these. They count for nothing.
inline constexpr std::string_view kDateStepEntry = "date_stepped";

/// The stream that it was given had the faults in `message`, which need not have cost a frame.
inline constexpr std::string_view kInputFaultEntry = "input_fault";

/// From `from` on, the decisions in force made the edge named by `subject` a host of the site named
/// by `message`, and gave it the frames of `periods`. No entry marks when such a period begins or
/// ends. The source said so at `to`, which is later if it had missed that decision.
inline constexpr std::string_view kTermsEntry = "terms";
/// The leader has just given the terms of every edge that the plan has.
inline constexpr std::string_view kRollCallEntry = "roll_call";
/// The feed's last source was told to close it, so from this moment no edge was owed it.
inline constexpr std::string_view kDroppedEntry = "dropped";

// Up to format 3 a leader claimed, at `to`, that an edge had come to be owed the feed or had ceased
// to be. An earlier `from` is exact.
inline constexpr std::string_view kOwedEntry = "owed";
inline constexpr std::string_view kExcludedEntry = "excluded";
/// As kOwedEntry, without the site.
inline constexpr std::string_view kReadmittedEntry = "readmitted";

/// No entry of played frames crosses a multiple of this in UTC.
inline constexpr Duration kEntryPeriod = 10s;
inline auto entry_period_of(UtcTime time) { return time.time_since_epoch() / kEntryPeriod; }
inline constexpr Duration kLongestEntry = 14 * 24h;
inline constexpr size_t kMaxHoles = 64;
inline constexpr size_t kMaxPeriods = 24;

/// With these causes an edge cannot tell whether there is anything to play.
inline bool is_unheard(std::string_view cause) {
  return cause == to_string(Cause::kSourceSilent) || cause == to_string(Cause::kCutOff) ||
         cause == to_string(Cause::kUnlocked);
}

/// With these the source says that there is nothing to play.
inline bool is_pause_cause(std::string_view cause) {
  return cause == to_string(Cause::kNoInput) || cause == to_string(Cause::kOffAir);
}

/// Each leader labels frames with its own host's date, which may be wrong or be stepped. Feed time
/// runs on evenly through all that, so times are compared by it.
struct Dating {
  /// Part of the id of the timeline. Zero if it is not known.
  std::uint32_t timeline = 0;
  /// The date less the feed time.
  Duration offset{};

  /// What to add to one of these dates to get the date that `other` gives to the same moment.
  /// Between timelines the dates themselves are all there is to go by.
  [[nodiscard]] Duration step_to(const Dating& other) const {
    return timeline == other.timeline ? other.offset - offset : 0s;
  }
  [[nodiscard]] bool has_jumped_to(const Dating& other) const {
    return timeline != other.timeline || std::chrono::abs(step_to(other)) > 100ms;
  }

  static auto fields(auto& self) { return std::tie(self.timeline, self.offset); }
};

/// The newest entry that a source had of the log of decisions.
struct LogPlace {
  std::uint32_t generation = 0;
  std::uint64_t index = 0;

  auto operator<=>(const LogPlace&) const = default;
  static auto fields(auto& self) { return std::tie(self.generation, self.index); }
};

/// Times are on the source's date.
struct Entry {
  /// One of the kinds above, or the name of an event that happened at `from`.
  std::string kind;
  /// Zero if the node did not know the date.
  UtcTime from{};
  UtcTime to{};
  Severity severity = Severity::kInfo;
  /// What entries of many nodes may have in common: a gap's cause, or the parent that was left.
  std::string subject;
  std::string message;
  /// The new parent.
  std::string moved_to;
  /// The one output that played or missed these frames. Empty for the edge as a whole.
  std::string output;

  Epoch epoch = 0;
  FrameNumber first = 0;
  FrameNumber last = 0;
  std::uint64_t frames = 0;
  /// The numbers between `first` and `last` that are not among the frames, less `first`, rising.
  std::vector<std::uint16_t> holes;
  /// Up to format 3: its frames were counted by the time that passed. Or it is a claim that goes
  /// back to when its source last knew of a leader, and one may have led for longer.
  bool timed = false;
  /// Time without a sound picture: missed frames, and those after them until a keyframe. Of
  /// terms or a roll call by 0.4.0: the age of their table, by the date in the log, or zero.
  Duration spoiled{};
  /// The worst of the node's own estimates.
  Duration clock_error{};
  Dating dating;
  /// That its host received from other nodes, for all its feeds.
  std::optional<std::uint64_t> bytes;
  /// From a frame's being whole until its deadline.
  std::optional<Duration> least_spare;
  /// If this is a node's last word, it may have gone on so much longer before it was killed. Of
  /// terms: the frames of so long before it were still to be played.
  Duration untold{};
  // Of terms: the plan lists the edge, and this source has given the same before.
  bool is_planned = false;
  bool is_repeated = false;
  std::uint8_t format = kRecordFormat;
  /// Of a stall: the last that the edge had heard from the source was that it had no input.
  bool is_pause = false;
  /// Of a stall: the mean length of the frames that the edge had played.
  Duration frame_time{};
  /// Of the terms of an edge that no plan lists: when its key was issued, or zero if that is not
  /// known. Of a match: when the source said so.
  UtcTime issued{};
  /// Of terms: capture times, in order and apart.
  std::vector<Span> periods;
  LogPlace decided;
  /// Of time on air: sites that followed another source may not have been in step with this one's.
  bool may_be_apart = false;
  /// Of a stall: how far the frames that the edge had played strayed from that mean, as when the
  /// encoder sends them in lumps. Of time on air: the longest that the source saw no frame come.
  Duration unevenness{};
  /// The source did not see this time, and has worked it out from the log of decisions.
  bool is_from_log = false;

  [[nodiscard]] Span span() const { return {from, to}; }
  /// Stays within the dates that sums can take, whatever a node has claimed.
  void shift(Duration step) {
    step = std::max(UtcTime{} - from, std::min(step, UtcTime{3 * kForever} - to));
    from += step;
    to += step;
    for (Span& period : periods) period = period.moved(step);
  }

  [[nodiscard]] bool counts_frames() const { return kind == kPlayedEntry || kind == kGapEntry; }
  [[nodiscard]] bool tells_of_play() const {
    return counts_frames() || kind == kStalledEntry || kind == kWaitingEntry;
  }
  /// It is only for the report's figures, and no news.
  [[nodiscard]] bool is_bookkeeping() const {
    return kind == kReceivedEntry || kind == kDateStepEntry || kind == kHoleEntry ||
           kind == kUnledEntry || tells_of_need() || tells_of_outputs();
  }
  [[nodiscard]] bool tells_of_need() const {
    return kind == kUnneededEntry || kind == kMaybeUnneededEntry;
  }
  [[nodiscard]] bool tells_of_outputs() const {
    return kind == kFeedOpenedEntry || kind == kOutputOpenedEntry || kind == kOutputClosedEntry ||
           kind == kOutputsEntry;
  }
  [[nodiscard]] bool says_who_is_owed() const {
    return kind == kTermsEntry || kind == kExcludedEntry || kind == kOwedEntry ||
           kind == kReadmittedEntry || kind == kRollCallEntry || kind == kDroppedEntry;
  }
  /// Of the feed, when terms were given. Older records do not say what it was.
  [[nodiscard]] Duration latency() const { return untold > 0s ? untold : 1200ms; }
  /// Only a source can say these.
  [[nodiscard]] bool describes_feed() const {
    return kind == kOnAirEntry || kind == kNoInputEntry || kind == kOffAirEntry ||
           kind == kRestedEntry || kind == kDueEntry || kind == kInputFaultEntry ||
           kind == kMatchEntry || kind == kUndecidedEntry || says_who_is_owed();
  }
  /// Whether it says exactly which frames it holds.
  [[nodiscard]] bool is_numbered() const {
    return !timed && frames > 0 && last >= first && last < UINT64_MAX &&
           last - first + 1 == frames + holes.size();
  }

  static auto fields(auto& self) {
    return std::tie(self.kind, self.from, self.to, self.severity, self.subject, self.message,
                    self.moved_to, self.output, self.epoch, self.first, self.last, self.frames,
                    self.holes, self.timed, self.spoiled, self.clock_error, self.dating, self.bytes,
                    self.least_spare, self.untold, self.is_planned, self.is_repeated, self.format,
                    self.is_pause, self.frame_time, self.issued, self.periods, self.decided,
                    self.may_be_apart, self.unevenness, self.is_from_log);
  }
};

/// An entry with a name that is the same wherever it is recorded, so that records can be merged.
struct NodeEntry {
  std::string feed;
  std::string node;
  /// Of an edge.
  std::string site;
  Role role = Role::kEdge;
  /// Tells one start of the node's process from another.
  std::uint32_t boot = 0;
  std::uint64_t number = 0;
  Entry entry;

  /// The link that carries it says which feed it is of.
  static auto fields(auto& self) {
    return std::tie(self.node, self.site, self.role, self.boot, self.number, self.entry);
  }
};

}  // namespace lockstep
