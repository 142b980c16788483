#pragma once

// What one decoder or recording has had. A reload replaces an output whenever any of its options
// changes, but the receiver at the other end stays, and must see no frame twice and no number that
// steps back. So this outlasts the outputs, and each hands it on to the next.

#include <optional>
#include <vector>

#include "core/base/delivery.h"
#include "core/egress/pacer.h"
#include "core/egress/rtp_numbering.h"
#include "core/egress/rtp_seam.h"
#include "core/selection/selector.h"

namespace lockstep {

/// The last frame that a receiver was given.
struct LastGiven {
  FrameLabel frame;
  /// Without its output's shift.
  LocalTime deadline{};

  /// Whether a frame with that deadline is this one, or came before it.
  [[nodiscard]] bool covers(const Frame& other, LocalTime its_deadline) const;
};

/// Where a frame lies in the feed's own count of datagrams.
struct FeedCount {
  TimelineId timeline{};
  DatagramNumber datagrams = 0;

  static auto fields(auto& self) { return std::tie(self.timeline, self.datagrams); }
};

/// Selects, cuts and numbers what a receiver gets. Only one output may use it at a time.
class Cutter {
 public:
  struct Settings {
    Pacer::Settings datagrams;
    bool paced = false;
    /// From a frame's deadline to when it leaves.
    Duration shift{};
    /// Its receiver merges it with another edge's, so it must keep to the feed's numbers.
    bool is_merged = false;

    /// Whether the one can go on in the middle of a datagram of the other's.
    [[nodiscard]] bool cuts_like(const Settings& other) const;
    static auto fields(auto& self) {
      return std::tie(self.datagrams, self.paced, self.shift, self.is_merged);
    }
  };

  Cutter() : Cutter(Settings{}) {}
  explicit Cutter(const Settings& settings);

  /// Another output takes over. Unless it cuts alike, finish() must come first.
  void hand_to(const Settings& settings);
  [[nodiscard]] const Settings& settings() const { return settings_; }

  /// Before the first frame: an earlier run, which cut as `before` does, sent no number above
  /// `sequence`, and no frame beyond `count`. It may be called beside hand_to().
  void go_on_after(std::uint16_t sequence, std::optional<FeedCount> count, const Settings& before,
                   const Settings& now);

  /// For an output that has only a part of the feed. What it makes is cut in the frame's place.
  [[nodiscard]] Selector& selector() { return selector_; }

  /// For an RTP output that is not paced. Frames must come in order.
  std::vector<io::RtpHeader> headers(const Frame& frame);
  [[nodiscard]] DatagramNumber first_number() const { return numbering_.first_number(); }

  // For a paced output, as in Pacer.
  std::vector<Pacer::Datagram> cut(const Frame& frame, LocalTime due);
  void expect_frame(LocalTime due) { pacer_.expect_frame(due); }
  [[nodiscard]] LocalTime next_wake() const { return pacer_.next_wake(); }
  [[nodiscard]] bool holds_packets() const { return pacer_.holds_packets(); }
  std::vector<Pacer::Datagram> go_without_frame(LocalTime now);
  [[nodiscard]] LocalTime after_twins(LocalTime now) const { return pacer_.after_twins(now); }
  std::vector<Pacer::Datagram> finish(LocalTime now);

  /// In an upgrade it passes to the next release, so it and its parts can only grow.
  static auto fields(auto& self) {
    return std::tie(self.settings_, self.pacer_, self.numbering_, self.seam_, self.earlier_run_,
                    self.last_, self.selector_);
  }

 private:
  /// The last frame, with the feed's count at its end.
  struct Last {
    FeedCount end;
    std::uint32_t stamp = 0;
    FeedTime capture{};

    static auto fields(auto& self) { return std::tie(self.end, self.stamp, self.capture); }
  };

  void follow_earlier_run(const Frame& frame);
  /// Notes the frame, and says whether its numbers have nothing to do with the last one's.
  bool begins_other_count(const Frame& frame);
  void start_afresh(const Settings& settings);
  std::vector<Pacer::Datagram> joined(std::vector<Pacer::Datagram> datagrams);

  Settings settings_;
  Pacer pacer_;
  RtpNumbering numbering_;
  RtpSeam seam_;
  /// From go_on_after(), until the first frame.
  std::optional<std::tuple<std::uint16_t, FeedCount>> earlier_run_;
  std::optional<Last> last_;
  Selector selector_;
};

}  // namespace lockstep
