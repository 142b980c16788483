#pragma once

// What the checker remembers of a run, and the audits that read it.

#include <array>
#include <set>
#include <unordered_map>

#include "lab/check/report.h"
#include "lab/world/port.h"

namespace lockstep::lab {

/// How far from its deadline, either way, a frame may leave.
inline constexpr Duration kWindow = 8ms;

/// One frame's place in the feed. Two encoders' frames of the same moment share it.
struct Slot {
  struct Sent {
    TrueTime time{};
    Duration slack{};
    /// 0 if this encoder has no frame here.
    std::uint32_t size = 0;
    bool keyframe = false;
  };
  std::array<Sent, 2> by_encoder;
  /// A shorter latency put its deadline before an earlier frame's, so nobody owes it.
  bool forgone = false;

  [[nodiscard]] const Sent& any() const { return by_encoder[by_encoder[0].size > 0 ? 0 : 1]; }
};

struct Output {
  std::int32_t delay_us : 30 = 0;
  std::uint32_t encoder : 1 = 0;
  std::uint32_t present : 1 = 0;

  [[nodiscard]] Duration delay() const { return std::chrono::microseconds(delay_us); }
};

struct ChannelFrame {
  size_t feed = 0;
  size_t slot = 0;
  std::optional<std::uint16_t> sequence;
  /// That which follows its last datagram.
  std::uint16_t next_sequence = 0;
};

/// A picture of a looped file, as an edge played it.
struct LoopOutput {
  TrueTime time{};
  /// Its place in the clip.
  size_t picture = 0;
  /// How many of the feed's own frames the edge had played by then.
  std::uint64_t feeds_frames = 0;
};

/// A "gap" line; or a "playing" line, whose frame is `first`.
struct NumberedLine {
  TrueTime when{};
  std::uint64_t epoch = 0;
  std::uint64_t first = 0;
  std::uint64_t last = 0;
};

/// Keeps the first of each kind, and counts the rest.
struct Breaches {
  std::vector<Breach> list;

  void add(Breach breach);
};

struct NodeRecord {
  /// By slot, up to the latest frame output.
  std::vector<Output> outputs;
  std::uint64_t frames_output = 0;
  std::optional<size_t> first_slot;
  /// When it played a frame of the slate.
  std::vector<TrueTime> slate_outputs;
  std::vector<LoopOutput> loop_outputs;
  /// When it played the input's tables after a slate, under a number of their own.
  std::vector<TrueTime> rest_outputs;
  /// Where it played a picture without the sound or tables that follow it.
  std::set<size_t> short_slots;
  /// What a source's cut has cost it, once the checker has worked that out.
  std::set<size_t> cut_slots;
  /// When it logged that pictures were lost or never made.
  std::vector<TrueTime> holes;
  /// Where it played both encoders' frames; `outputs` has the second.
  std::set<size_t> doubled_slots;
  /// From first byte to last, for the frames that took more than a moment.
  std::unordered_map<size_t, Duration> slow_writes;
  /// In the main feed's record alone. It lacks the frames of a slate.
  std::vector<ChannelFrame> channel;
  Breaches breaches;

  std::vector<NumberedLine> gaps;
  /// Gaps whose numbers another epoch has spent on other frames.
  std::vector<NumberedLine> used_numbers;
  std::vector<NumberedLine> playings;
  /// Those that a source has led.
  std::vector<std::uint64_t> epochs;
  std::vector<TrueTime> stalls;
  /// Those of them that say that the source lacks the lease.
  std::vector<TrueTime> stalls_for_lease;
  /// Its "stall" and "trouble" lines.
  std::vector<TrueTime> complaints;
  std::vector<TrueTime> resumes;
  std::vector<TrueTime> lost_contacts;
  std::vector<std::pair<TrueTime, std::string>> parents;
  /// The messages of its "control" and "revocation" lines.
  std::vector<std::pair<TrueTime, std::string>> controls;
  /// When a source began to lead, and when it gave way.
  std::vector<TrueTime> leads;
  std::vector<TrueTime> yields;
  /// When it cut to another leg.
  std::vector<TrueTime> leg_changes;
  std::map<std::string, std::uint64_t> gap_causes;
  std::map<std::string, std::uint64_t> warnings;
  std::set<std::string> troubles;
  Usage usage;
  PortCounters port;

  [[nodiscard]] bool has(size_t slot) const {
    return slot < outputs.size() && outputs[slot].present != 0;
  }
};

/// The last of `times`, which are in order, that is not after `now`; long ago if there is none.
TrueTime last_up_to(const std::vector<TrueTime>& times, TrueTime now);

/// One feed's run.
struct Record {
  struct Place {
    std::uint32_t slot;
    std::uint32_t encoder;
  };

  const World* world = nullptr;
  std::vector<Slot> slots;
  /// A frame of a loop has a place in each round.
  using Places = std::unordered_multimap<std::uint64_t, Place>;
  Places by_hash;
  Places by_head;
  Places by_picture;
  /// For each of those hashes of a second muxer's frame, that of the first muxer's.
  std::unordered_map<std::uint64_t, std::uint64_t> remuxed;
  std::set<std::uint64_t> slate;
  std::set<std::uint64_t> slate_pictures;
  /// Of a slate that is a looped file: each picture's place by its hash, and the time between two.
  std::unordered_map<std::uint64_t, size_t> loop_pictures;
  Duration loop_step{};
  std::vector<NodeRecord> nodes;
  std::vector<Fault> faults;
  /// What came out of a real merge of two hosts' RTP, by the site's first host.
  std::map<NodeIndex, NodeRecord> merged;
  /// Bytes in measured time, by the fault's id.
  std::map<std::uint32_t, std::uint64_t> downloads;

  [[nodiscard]] Duration latency() const { return world->scenario().latency; }
  [[nodiscard]] TrueTime deadline(size_t slot) const { return slots[slot].any().time + latency(); }
  [[nodiscard]] TrueTime output_time(const NodeRecord& edge, size_t slot) const {
    return slots[slot].by_encoder[edge.outputs[slot].encoder].time + edge.outputs[slot].delay();
  }
  /// At the middle edge of those that played it: of two, the earlier, since a host that stalls can
  /// only make a frame late.
  [[nodiscard]] std::optional<Duration> middle_delay(size_t slot) const;
  /// The first slot whose deadline is `time` or later.
  [[nodiscard]] size_t slot_due_from(TrueTime time) const;
  /// Where the frame with that hash lies, if it was output at `time`.
  [[nodiscard]] std::optional<Place> find(const Places& places, std::uint64_t hash,
                                          TrueTime time) const;
  /// By its own log.
  [[nodiscard]] bool leads(NodeIndex source, TrueTime now) const;
  /// Whether `node` was under a fault of one of `kinds` at some time from `begin` to `end`.
  [[nodiscard]] bool suffered(NodeIndex node, std::initializer_list<FaultKind> kinds,
                              TrueTime begin, TrueTime end) const;
};

/// Whether `edge` passed over `slot` only to change encoder at that encoder's next keyframe, while
/// the encoder was on air at another edge.
bool awaited_keyframe(const Record& record, const NodeRecord& edge, size_t slot);

inline double mbps_of(std::uint64_t bytes, double seconds) {
  return static_cast<double>(bytes) * 8 / 1e6 / seconds;
}

/// The slots of measured time: from `begin` up to `end`.
struct Measured {
  size_t begin = 0;
  size_t end = 0;
};

/// `record` as if each frame had been sent so much later as the operator had lengthened the
/// latency. The audits then need to know of one latency only.
Record with_one_latency(Record record, std::map<std::string, double>& figures);

// Each adds its figures and breaches to a report whose `edges` already have their names.

/// Delay, skew, and frames that were early or late.
void audit_timing(const Record& record, Measured measured, Report& report, Breaches& breaches);
/// Frames missed, overall and around each fault; stalls and recoveries.
void audit_delivery(const Record& record, Measured measured, Report& report, Breaches& breaches);
/// How long two sources both led, though they could have heard of each other.
void audit_leaders(const Record& record, Report& report, Breaches& breaches);
/// That every node logged and obeyed the operator's controls, and how soon.
void audit_controls(const Record& record, Report& report, Breaches& breaches);
/// That no edge went from one encoder to the other between keyframes.
void audit_cut_overs(const Record& record, Breaches& breaches);
/// That no line was offered much more than it carries.
void audit_floods(const Record& record, Report& report, Breaches& breaches);
/// What throttled lines were offered and played, and how fast the downloads ran. It judges nothing.
void add_line_figures(const Record& record, Measured measured, Report& report);
/// That each edge logged exactly the frames that it skipped.
void audit_gaps(const Record& record, Breaches& breaches);
/// The order and the pace of a slate's pictures.
void audit_slates(const Record& record, Breaches& breaches);
/// That each channel gave every feed in its turn, and cut where the others did. Takes all feeds.
void audit_switches(const World& world, const std::vector<Record>& records, Report& report);

/// The main feed's report comes first.
Report sum_up_feeds(std::vector<Report> feeds);
/// Traffic, CPU and memory, which are kept in the main feed's record.
void add_costs(const Record& main, Report& report);

}  // namespace lockstep::lab
