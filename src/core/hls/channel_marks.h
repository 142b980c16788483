#pragma once

// Makes one playlist of the feeds that take turns on a channel. It marks each cut as a source marks
// an encoder's restart: the open segment ends there, and the next follows a discontinuity. That is
// the new feed's next whole segment, so its bytes are those of the feed's own playlist.

#include <span>

#include "core/base/turn.h"
#include "core/marks/marks.h"

namespace lockstep {

class ChannelMarks {
 public:
  /// What a restart must not lose. It is stored, so it cannot grow.
  struct Leads {
    Turn turn;
    /// The feed's own number for the turn's first segment, and what came before that here.
    std::uint32_t first = 0;
    Marks::EndedSegment previous;
    /// Added to the feed's counts. They wrap.
    std::uint32_t segments = 0;
    std::uint32_t discontinuities = 0;
    bool may_differ_from_twin = false;

    static auto fields(auto& self) {
      return std::tie(self.turn, self.first, self.previous, self.segments, self.discontinuities,
                      self.may_differ_from_twin);
    }
  };
  enum class Step : std::uint8_t {
    kGoOn,
    kCut,
    /// A cut that a twin may have made sooner.
    kJoin,
    /// A cut after which the counts follow from its date, so that twins agree again.
    kCountAfresh,
    /// Likewise, but a twin may have made it sooner.
    kJoinAfresh,
  };
  struct Twins {
    /// One may know a turn's leads, and has not yet said so.
    bool may_answer;
    std::span<const Leads> words;
  };

  /// The frame as a Packager is to have it. Nothing while it waits for a twin's leads.
  std::optional<Frame> remark(Frame frame, const Turn& turn, Step step, const Twins& twins = {});
  /// What to tell a twin, once it has leads.
  [[nodiscard]] std::optional<Leads> word() const;

  [[nodiscard]] const Leads& leads() const { return leads_; }
  /// Before the first frame.
  void recall(Leads leads) { leads_ = std::move(leads); }

 private:
  struct Last {
    Marks marks;
    FrameNumber number = 0;
    std::uint32_t stamp = 0;
    Duration span{};
  };

  void cut(const Frame& frame, const Marks& marks, std::optional<UtcTime> count_from);
  /// Returns false if it is to wait.
  bool begin_turn(const Frame& frame, const Marks& marks, Step step, const Twins& twins);
  void follow(const Leads& its);

  Leads leads_;
  /// As today's schedule has it. That in `leads_` may be a part of it.
  Turn turn_;
  /// How that began, until it has leads, and how much more of the feed it would withhold for them.
  std::optional<Step> awaited_;
  Duration wait_{};
  std::optional<Last> last_;
  /// These only show the packager that no frame is missing at the cut. Viewers never see them.
  FrameNumber number_lead_ = 0;
  std::uint32_t stamp_lead_ = 0;
};

}  // namespace lockstep
