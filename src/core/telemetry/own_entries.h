// A node's own as-run entries. A frame counts as played only when playout has released it on time
// and an output has taken it, so frames wait here, in order, for the outputs' word.
//
// An SRT or RIST receiver plays by stamps, so it can have a frame on time that was released late.
// Where all of a site's decoders are of that kind, such a frame waits for their word like any other
// (journal/statements.md#late-frames).
#pragma once

#include <deque>
#include <map>
#include <set>
#include <span>
#include <variant>

#include "core/account/records.h"
#include "core/base/rate_limit.h"
#include "core/telemetry/air_log.h"
#include "core/telemetry/input_log.h"
#include "core/telemetry/reception_log.h"
#include "core/telemetry/run_log.h"
#include "core/telemetry/stall_log.h"
#include "core/telemetry/unneeded_log.h"

namespace lockstep {

/// No receiver holds a frame for longer before it plays it.
inline constexpr Duration kLongestHeld = 70s;

/// Turns a node's frames and events into a few entries a second.
class OwnEntries {
 public:
  void observe_frame(const Frame& frame);
  void observe_late_frame(const Frame& frame);
  void observe(const Event& event);
  /// `outputs` lists every output of the edge, even one with nothing new. While `roll` has the feed
  /// off air, silence is no stall, even if the source is not there to say so.
  void tick(LocalTime now, const NodeStatus& status, const Roll& roll,
            std::span<const OutputDeliveries> outputs = {});
  /// Otherwise an edge without outputs is judged by its playout alone, as a simulated one must be.
  void set_needs_output(bool needs_output) { needs_output_ = needs_output; }
  void note_opened_with_process() { opens_with_process_ = true; }
  /// Says so by a kOutputClosedEntry that names no output, in case no source is there to see it.
  void note_right_ended();
  /// For a taker, which begins while its edge runs.
  void begin_beside(const OwnEntries& edge) { gaps_.begin_beside(edge.gaps_, edge.due_); }
  /// Ends the edge's run of played frames early.
  void finish_played() { edge_.finish_played(); }
  /// The feed has closed. Ends the entries that are still growing, but awaits the outputs' word.
  void stop();
  /// After stop(), in place of tick().
  void follow_outputs(LocalTime now, std::span<const OutputDeliveries> outputs);
  /// Takes the fates of its own frames out of `outputs`, which a later opening of the feed may
  /// share.
  [[nodiscard]] std::vector<OutputDeliveries> claim(std::vector<OutputDeliveries>& outputs) const;
  /// Whether an output has yet to say what became of some frame.
  [[nodiscard]] bool awaits_outputs() const;
  /// Ends all entries. What an output still holds stays unrecorded.
  void close();

  /// The entries finished since the last call.
  std::vector<Entry> take();
  std::optional<Absence> take_absence() { return air_.take_absence(); }
  /// Every entry about the edge's frames before this capture time is finished.
  [[nodiscard]] FeedTime complete_until() const { return edge_.complete_until(); }
  /// The entry of played frames, or of time on air, that has not ended yet.
  [[nodiscard]] std::optional<Entry> growing() const;
  [[nodiscard]] const std::string& input_faults() const { return input_.recent(); }
  /// Whether the edge plays, and for some time no output has taken anything.
  [[nodiscard]] bool delivers_nothing() const;

 private:
  struct Waiting {
    FrameLabel frame;
    LocalTime since;
    /// How many outputs it was given to.
    size_t outputs = 0;
    std::string_view subject;
    /// If it was released late: the cause of the gap that playout logged for it.
    std::string late_by;
  };
  struct Output {
    RunLog runs;
    /// Once the record has that.
    std::optional<UtcTime> opened_at;
    /// The newest frame whose fate it has told.
    std::optional<FrameNumber> told;
    bool holds_more = false;
  };
  struct Answers {
    size_t count = 0;
    bool taken = false;
    /// By more than a server that nobody watches.
    bool is_seen = false;
    bool stands_by = false;
    bool is_unknown = false;
    /// An output has given that answer with no sign of a fault.
    bool is_unwitnessed = false;
    size_t drops = 0;
  };

  void note_gap(const Entry& gap);
  void note_stall(LocalTime now, const NodeStatus& status, const Roll& roll);
  void sort_in(LocalTime now, const NodeStatus& status, const Roll& roll);
  void follow_air(LocalTime now, const NodeStatus& status, const Roll& roll, Duration ago);
  void note_need(LocalTime now, std::span<const OutputDeliveries> outputs);
  void note_waiting(const NodeStatus& status);
  void note_hole(FrameNumber before);
  void log_fate(RunLog& output, const FrameFate& fate);
  void take_deliveries(std::span<const OutputDeliveries> outputs);
  void close_outputs_but(std::span<const OutputDeliveries> outputs);
  void tell_of_outputs(std::span<const OutputDeliveries> outputs);
  void tell(std::string_view kind, std::string_view output, UtcTime at);
  void settle();
  [[nodiscard]] bool is_passed_over(const Waiting& waiting) const;
  void await_receiver();
  void finish_runs();
  [[nodiscard]] bool is_playing() const { return gaps_.has_played() && !gaps_.is_stalled(); }
  [[nodiscard]] Duration held_by_receivers() const;
  /// Adds what an entry gets only as it is passed on.
  void complete(Entry& entry) const;
  [[nodiscard]] std::uint32_t timeline_of(Epoch epoch) const;

  std::vector<Entry> finished_;
  LocalTime now_{};
  std::optional<UtcTime> date_;
  /// The capture time that should be playing, as of the last tick that had a date.
  UtcTime due_{};
  Dating dating_;
  /// A frame names its epoch, but not its timeline.
  std::map<Epoch, std::uint32_t> timelines_;
  Duration clock_error_{};
  RateLimit notes_{1s, 12};
  RateLimit holes_{1s};

  /// Since the last tick: frames played, gaps, and stalls.
  std::vector<std::variant<Waiting, Entry>> unsorted_;
  /// Late frames, until playout logs the gap that they are in.
  std::vector<Waiting> late_;
  bool decoders_play_by_stamps_ = false;
  StallLog gaps_{[this](Entry entry) { waiting_.emplace_back(std::move(entry)); }};
  bool needs_output_ = false;
  /// Of the last stall: its cause as playout gave it, and whether it was taken as time off air.
  std::string stall_cause_;
  bool stall_is_off_air_ = false;
  /// Until the first frame, the stall that has not been told.
  std::optional<Entry> waited_;
  std::deque<std::variant<Waiting, Entry>> waiting_;
  /// An output may have its say before playout has told of the frame.
  std::map<FrameNumber, Answers> answers_;
  /// The newest frame that any receiver holds.
  std::optional<FrameNumber> handed_over_;
  /// When playout released the first of the frames that no output has taken since.
  std::optional<LocalTime> untaken_since_;

  RunLog edge_{finished_};
  RunLog written_late_{finished_};
  /// The newest frames in that. Outputs tell of theirs in any order, and each counts once.
  std::set<std::pair<Epoch, FrameNumber>> late_frames_;
  std::map<std::string, Output> outputs_;
  /// Those of them that are given frames.
  size_t open_outputs_ = 0;
  LocalTime watched_at_ = kLongAgo;
  /// The capture time that was due when the feed last had a decoder of its own.
  UtcTime by_name_until_{};
  AirLog air_{finished_};
  InputLog input_;
  UnneededLog unneeded_;
  UnneededLog maybe_unneeded_{kMaybeUnneededEntry};
  ReceptionLog reception_;
  bool opens_with_process_ = false;
  bool has_told_start_ = false;
  bool is_stopped_ = false;
  FrameNumber first_released_ = UINT64_MAX;
  FrameLabel last_released_;
};

}  // namespace lockstep
