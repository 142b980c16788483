#pragma once

// Makes one RTP stream of the frames that a Switcher passes.
//
// Sequence numbers are the feed's own count plus a lead, which is set at each cut so that they run
// on. Twins that both have the frames on either side of the cut come to the same lead, and keep it
// on disk. A twin that cannot be sure of it takes the other's. With no word from that one it goes
// forward to the feed's own count, on which any two edges agree (journal/twins-compare.md).
//
// Stamps follow the signed date, which all feeds share. But two sources' copies of a frame differ a
// little in that, so twins that hear each other agree to follow the feed's stamps from some frame
// on.

#include <span>

#include "core/egress/switcher.h"

namespace lockstep {

class ChannelNumbering {
 public:
  /// What a restart must not lose. It is stored, so it cannot grow.
  struct Leads {
    Turn turn;
    /// In datagrams, for outputs that are not paced and for those that are. They wrap.
    std::uint64_t whole = 0;
    std::uint64_t paced = 0;
    /// It has missed a cut at which a twin may have run on.
    bool may_differ_from_twin = false;

    bool operator==(const Leads&) const = default;
    static auto fields(auto& self) {
      return std::tie(self.turn, self.whole, self.paced, self.may_differ_from_twin);
    }
  };
  struct Counts {
    std::uint64_t whole = 0;
    std::uint64_t paced = 0;

    static auto fields(auto& self) { return std::tie(self.whole, self.paced); }
  };
  /// From the frame `from` on, stamps are the feed's own plus `lead`.
  struct Anchor {
    TimelineId timeline{};
    FrameNumber from = 0;
    std::uint32_t lead = 0;

    static auto fields(auto& self) { return std::tie(self.timeline, self.from, self.lead); }
  };
  /// How it came by its leads. Where twins differ, the later of these stands.
  enum class Standing : std::uint8_t {
    kWaitsWithNothing,
    /// Its leads would run on from its own last frame.
    kWaits,
    kGuessed,
    kAgreed,
    /// It has had every cut, or takes its leads from a twin that has.
    kSure,
  };
  /// What twins tell each other.
  struct Word {
    Turn turn;
    Standing standing{};
    Counts leads;
    std::optional<Anchor> anchor;
    /// It has given out nothing for a while. Only then does it say where its numbers ended.
    bool is_idle = false;
    std::optional<Counts> end;
    std::uint32_t ahead_of_date = 0;
    /// The lowest of the feed's own counts that its leads have been added to since the cut.
    DatagramNumber from = 0;

    static auto fields(auto& self) {
      return std::tie(self.turn, self.standing, self.leads, self.anchor, self.is_idle, self.end,
                      self.ahead_of_date, self.from);
    }
  };
  struct Twins {
    bool exist = false;
    /// One may know a turn's leads, and has not yet said so.
    bool may_answer = false;
    /// The latest of those that have been heard lately.
    std::span<const Word> words;
  };

  /// The frame with the channel's counts and stamps, and its own name and bytes. Nothing while it
  /// waits for a twin's leads.
  std::optional<Frame> renumber(Frame frame, const Turn& turn, Switcher::Choice choice,
                                const Twins& twins);
  [[nodiscard]] Word word(bool is_idle) const;

  [[nodiscard]] Leads leads() const;
  [[nodiscard]] const std::optional<Anchor>& anchor() const { return anchor_; }
  /// Before the first frame.
  void recall(Leads leads, std::optional<Anchor> anchor = {}) {
    leads_ = std::move(leads);
    anchor_ = anchor;
  }

  /// In an upgrade it passes to the next release, so it can only grow.
  static auto fields(auto& self) {
    return std::tie(self.leads_, self.end_, self.is_by_agreement_, self.wait_, self.anchor_,
                    self.ahead_of_date_, self.turn_, self.from_);
  }

 private:
  [[nodiscard]] Standing standing() const;
  void begin_turn(const Frame& frame, const Turn& turn, Switcher::Choice choice,
                  const Twins& twins);
  /// Moves `end_` to the furthest of the twins', if all of them have stopped.
  bool learn_end(std::span<const Word> words);
  /// Within a turn the count only rises, so it may end whole circles above `leads`.
  void aim_at(Counts leads);
  void follow(const Word& word);
  std::uint32_t stamp_for(const Frame& frame, std::span<const Word> words);

  Leads leads_;
  /// As today's schedule has it. That in `leads_` may be a part of it.
  Turn turn_;
  std::optional<Counts> end_;
  bool is_by_agreement_ = false;
  /// How much more of the feed it would withhold.
  Duration wait_{};
  std::optional<Anchor> anchor_;
  /// The last frame's stamp, less that of its date.
  std::uint32_t ahead_of_date_ = 0;
  /// Of the last frame in this turn: its date less its feed's time, and the anchor that would go on
  /// from it.
  Duration date_offset_{};
  std::optional<Anchor> running_on_;
  /// See Word::from. It is 0 unless this twin made the cut itself.
  DatagramNumber from_ = 0;
};

}  // namespace lockstep
