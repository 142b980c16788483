#pragma once

// Chooses which of a site's feeds goes to its channel, frame by frame.
//
// The cut follows from the schedule and the signed frames alone, so all sites make it alike without
// a word between them. A site that lacks some frames of the new feed cannot tell whether the
// keyframe was among them. It then gives out neither feed until it can, so it never shows a frame
// that the other sites do not (journal/channel.md).

#include <map>
#include <optional>
#include <vector>

#include "core/base/frame.h"
#include "core/base/turn.h"

namespace lockstep {

/// Feeds have timelines of their own, so only their dates can be compared.
inline UtcTime due_date(const Frame& frame) { return frame.capture_utc + frame.latency; }

class Switcher {
 public:
  enum class Verdict : std::uint8_t {
    kNotItsTurn,
    /// Other sites may be giving this frame out.
    kUnsure,
    kGoesOn,
    /// It is the first of its turn at every site.
    kCutsIn,
    /// It is the first of its turn here, but other sites may have begun sooner.
    kJoins,
    /// A new turn of the feed that is on already.
    kRenews,
  };
  struct Choice {
    Verdict verdict = Verdict::kNotItsTurn;
    /// Of a cut: the frame given out before it was the last of its turn at every site.
    bool follows_last = false;
    /// Of a turn's first frame here: by the schedule, the turn before it broke off.
    bool follows_pause = false;
    /// Of a renewal: other sites may have made it sooner.
    bool is_late = false;
    /// It does not pass, and that is no loss of its own feed's.
    bool only_waits = false;
    /// Or it may be none: the channel has just started, and cannot tell when the others cut.
    bool may_only_wait = false;

    [[nodiscard]] bool passes() const { return verdict >= Verdict::kGoesOn; }
    /// Twins leave their own pasts behind here, so that any which had come to differ agree again.
    /// A renewal does that only for HLS, whose numbers cannot come round.
    [[nodiscard]] bool joins_twins() const {
      return verdict == Verdict::kRenews || (verdict != Verdict::kGoesOn && follows_pause);
    }
  };

  /// In the order of their times, no two of which are equal.
  void set_schedule(const std::vector<Turn>& turns);
  /// Shows it each feed's frames by the time that they are cued. It ignores repeats.
  void foresee(const std::string& feed, const Frame& frame);
  /// Whether it must see further into that feed to judge the cued frames of the one that is on. So
  /// it is in a dropout, or if that feed's dates are behind.
  [[nodiscard]] bool needs_more_of(const std::string& feed) const;
  /// For each frame, when it is due.
  Choice choose(const std::string& feed, const Frame& frame);
  /// That of the last frame which passed. Before any, its feed is empty.
  [[nodiscard]] const Turn& turn() const { return on_; }
  /// The one after that in the schedule, or null.
  [[nodiscard]] const Turn* next_turn() const;
  /// Whether a turn may begin by the time that the frame is due.
  [[nodiscard]] bool may_cut_by(const Frame& frame) const;
  /// That turn's feed is dated so far ahead of the one before it, which must end so much sooner.
  void set_date_lead(const Turn& turn, Duration lead);

  struct Seen {
    Epoch epoch = 0;
    FrameNumber number = 0;
    UtcTime capture{};
    Duration span{};
    Duration latency{};
    TimelineId timeline{};
    FrameNumber first_lost = 0;
    bool may_cut_in = false;

    [[nodiscard]] std::pair<Epoch, FrameNumber> name() const { return {epoch, number}; }
    static auto fields(auto& self) {
      return std::tie(self.epoch, self.number, self.capture, self.span, self.latency);
    }
  };
  /// The last frame that passed, with its turn. The next program goes on from there in an upgrade.
  using Position = std::tuple<Turn, Seen>;
  [[nodiscard]] Position position() const { return {on_, given_}; }
  void resume(const Position& position) { std::tie(on_, given_) = position; }

 private:
  struct Slot {
    Turn turn;
    /// Its first frame is known not to be due before this.
    UtcTime not_before{};
    /// That frame, if nothing is missing between the turn's time and it.
    std::optional<Seen> first;
    bool has_hole = false;
    Duration date_lead{};
    /// The feed before it has been withheld for it, and must not come back.
    bool has_silenced = false;

    /// When a frame of the feed before it has surely left, by this one's dates. Two feeds' clocks
    /// differ a little, so frames that are nearer could leave in either order.
    [[nodiscard]] UtcTime gone_at(const Seen& frame) const {
      return frame.capture + frame.latency + kSameMoment + date_lead;
    }
    [[nodiscard]] bool silences(const Seen& frame) const {
      return has_silenced && turn.at < gone_at(frame);
    }
    [[nodiscard]] bool has_begun_by(const Seen& frame) const {
      return first && (frame.number == first->number || frame.capture > first->capture);
    }
  };
  using Slots = std::vector<Slot>;

  static Seen seen_of(const Frame& frame);
  /// Takes the frames that follow on, and those up to `due` whatever is missing before them.
  void catch_up(const std::string& feed, std::pair<Epoch, FrameNumber> due);
  void watch(const std::string& feed, const Seen& frame);
  /// For a frame that comes after later ones: the other source had what this one lost.
  void mind_late_keyframe(const std::string& feed, const Seen& frame);
  void mind_corrected_date(const std::string& feed, const Frame& frame);
  /// Whether that turn has begun by a frame of its feed, and this edge may show it from there on.
  [[nodiscard]] Verdict judge_start(const Slot& slot, const Frame& frame) const;
  /// Whether a frame of `slot`'s feed comes before the end of that turn.
  [[nodiscard]] Verdict judge_end(Slots::const_iterator slot, const Seen& frame) const;
  /// Whether a later turn's time has come by that frame, and this site is without its feed.
  [[nodiscard]] bool lacks_next_feed(Slots::const_iterator slot, const Seen& frame) const;
  [[nodiscard]] bool has_given_last_of(Slots::const_iterator slot) const;
  /// Whether the turn was surely over before its keyframe came.
  [[nodiscard]] bool never_began(Slots::const_iterator slot) const;
  [[nodiscard]] Choice enter(Slots::const_iterator on, Slots::const_iterator slot,
                             const Frame& frame) const;

  Slots slots_;
  std::map<std::string, Seen> newest_;
  /// By feed: frames that were cued beyond one that may yet be repaired.
  std::map<std::string, std::map<std::pair<Epoch, FrameNumber>, Seen>> ahead_;
  /// By feed: the capture of the first frame since any passed that is dated well before that one.
  std::map<std::string, UtcTime> set_back_;
  /// By feed: the capture of the last frame that was out of turn, unless one has passed since.
  std::map<std::string, UtcTime> passed_over_;
  Turn on_;
  Seen given_;
};

}  // namespace lockstep
