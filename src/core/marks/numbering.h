#pragma once

// The numbers that receivers see, as a pure function of the encoder's stream.
//
// The RTP time stamp is the picture's DTS, moved so that it runs on across a restart of the
// encoder.
//
// HLS segments lie on a grid of slots in that time. The first keyframe in a slot opens the segment
// with the slot's number, and a slot is as long as the longest group of pictures, so none is empty.
// So a source that lost some input, or was restarted, knows the number of every later segment
// without asking anyone. The grid is drawn again only for what every source sees in the stream: a
// discontinuity, or groups that no longer suit it.
//
// Datagrams and packets can only be counted. A source that lost some has too low a count, and notes
// that as a shortfall (marker.h).

#include "core/marks/constant_rate.h"

namespace lockstep {

/// One encoder's stream reaches two sources no further apart. That is longer than the buffers of
/// SRT and RIST that live feeds use.
inline constexpr Duration kMostInputLag = 10s;

/// The numbers of one frame, and all that the next frame's depend on.
class Numbering {
 public:
  /// Two sources' capture times for one frame differ by less. A looped clip repeats after longer.
  static constexpr Duration kMostLag = 1s;

  /// The very first frame of a feed.
  static Numbering starting_at(const FrameFacts& frame);

  /// Moves on to `frame`. Returns whether pictures may have been lost before it.
  bool advance(const FrameFacts& frame);
  /// What another source's numbers come to at `frame`, when the frames between are unknown.
  [[nodiscard]] Numbering leap_to(const FrameFacts& frame) const;
  /// Takes whatever is higher or better known in `other`, which is for the same frame.
  void merge(const Numbering& other);
  /// Starts a new count of segments above any that `other`'s source can reach.
  void leave_behind(const Numbering& other);

  /// Whether a source could have made it. What is heard is signed, but must not crash us.
  [[nodiscard]] bool is_sound() const;
  /// Of two sources' numbers for one frame, the more trusted stand whole.
  enum class Trust : std::uint8_t { kGuess, kShort, kCertain };
  [[nodiscard]] Trust trust() const {
    if (is_guess) return Trust::kGuess;
    return shortfall && !is_signed ? Trust::kShort : Trust::kCertain;
  }
  [[nodiscard]] bool is_certain() const { return !is_guess && !shortfall; }
  /// From the frame of `earlier` to this one; by their DTS, if they seem to have one encoder.
  [[nodiscard]] Duration time_since(const Numbering& earlier) const;

  struct Counts {
    DatagramNumber datagrams = 0;
    /// Transport packets. A paced output's short datagram counts as if it were full.
    std::uint64_t packets = 0;

    [[nodiscard]] Counts plus(std::uint64_t more_datagrams) const {
      return {datagrams + more_datagrams, packets + (more_datagrams * kRtpPackets)};
    }
    void raise_to(const Counts& other) {
      datagrams = std::max(datagrams, other.datagrams);
      packets = std::max(packets, other.packets);
    }
    static auto fields(auto& self) { return std::tie(self.datagrams, self.packets); }
  };

  /// Another source may have counted frames that these counts lack.
  struct Shortfall {
    /// How long those may have lasted.
    StreamTime time{};
    /// It has been heard to.
    bool is_known = false;

    static auto fields(auto& self) { return std::tie(self.time, self.is_known); }
  };

  struct Clock {
    std::uint32_t stamp = 0;
    /// Of the last frame that moved the stamp.
    FeedTime capture{};
    /// How far the stream's own clocks are ahead of the stamp, once they have been seen.
    std::optional<std::uint32_t> dts_lead;
    std::optional<std::uint32_t> pcr_lead;
    ts::Pid pcr_pid = 0;

    static auto fields(auto& self) {
      return std::tie(self.stamp, self.capture, self.dts_lead, self.pcr_lead, self.pcr_pid);
    }
  };

  struct Grid {
    /// 0 until a whole group of pictures has shown how long it should be.
    StreamTime slot{};
    /// Where the next slot starts, from the start of the segment.
    StreamTime slot_end{};
    /// Since the last keyframe, and whether nothing has been lost since.
    StreamTime group{};
    bool group_is_whole = false;
    /// Since the slot's length was last reviewed.
    StreamTime longest_group{};
    /// Before the encoder restarted.
    StreamTime last_slot{};

    static auto fields(auto& self) {
      return std::tie(self.slot, self.slot_end, self.group, self.group_is_whole, self.longest_group,
                      self.last_slot);
    }
  };

  /// Of all that came before the frame.
  Counts counts;
  std::optional<Shortfall> shortfall;
  Clock clock;
  Marks marks;
  Grid grid;
  ConstantRate rate;
  /// When the frame ended, as far as was known.
  FeedTime ends{};
  Milliseconds segment_date{};
  /// The last step between frames that had no loss between them.
  StreamTime last_step{};
  /// What has happened since the last frame that moved the stamp.
  Break pending = Break::kNothing;
  // As in FrameFacts. The tracks are those of the last keyframe.
  std::uint32_t fingerprint = 0;
  std::uint32_t bytes = 0;
  std::uint16_t tracks = 0;
  /// These numbers rest on something that another source may have seen otherwise, such as a break
  /// in the stream, and have not been signed. Any that have been signed replace them.
  bool is_guess = false;
  /// Edges may have had this very frame with these numbers.
  bool is_signed = false;

  static auto fields(auto& self) {
    return std::tie(self.counts, self.shortfall, self.clock, self.marks, self.grid, self.rate,
                    self.ends, self.segment_date, self.last_step, self.pending, self.fingerprint,
                    self.bytes, self.tracks, self.is_guess, self.is_signed);
  }

 private:
  struct Step {
    StreamTime length{};
    /// Or else by capture times, which do not show that the stream is still the same.
    bool by_stamps = false;
  };

  [[nodiscard]] std::optional<Step> step_to(const FrameFacts& frame) const;
  [[nodiscard]] bool runs_on(const FrameFacts& frame, Step step) const;
  void start_afresh(const FrameFacts& frame, Step step);
  void move_clock(const FrameFacts& frame, StreamTime step);
  void skip_loss(const FrameFacts& frame, StreamTime step);
  void note_lost(StreamTime time);
  void end_run();
  void end_segment(bool at_discontinuity);
  void open_segment(const FrameFacts& frame);
  void open_next_slot(const FrameFacts& frame);
  void finish(const FrameFacts& frame);
  void keep_pace(const FrameFacts& frame);
  [[nodiscard]] bool has_better_pace_than(const Numbering& other) const;
};

}  // namespace lockstep
