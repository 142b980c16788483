#pragma once

// Makes one RTP stream of the frames that a Switcher passes.
//
// Stamps follow the signed date, which all feeds share. Sequence numbers are the feed's own count
// plus a lead, which is set at each cut so that they run on. Twins that both have the frames on
// either side of the cut come to the same lead, and keep it on disk. A twin that cannot be sure of
// it goes forward to the feed's own count, on which any two edges agree (journal/channel.md).

#include "core/egress/switcher.h"

namespace lockstep {

class ChannelNumbering {
 public:
  /// What a restart must not lose. It changes only at a cut.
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

  /// The frame with the channel's counts and stamps, and its own name and bytes.
  Frame renumber(Frame frame, const Turn& turn, Switcher::Choice choice, bool has_twin);

  [[nodiscard]] const Leads& leads() const { return leads_; }
  /// Before the first frame.
  void recall(Leads leads) { leads_ = std::move(leads); }

  /// In an upgrade it passes to the next release, so it can only grow.
  static auto fields(auto& self) {
    return std::tie(self.leads_, self.end_, self.seeks_feeds_count_);
  }

 private:
  struct End {
    std::uint64_t whole = 0;
    std::uint64_t paced = 0;

    static auto fields(auto& self) { return std::tie(self.whole, self.paced); }
  };

  void begin_turn(const Frame& frame, const Turn& turn, Switcher::Choice choice, bool has_twin);

  Leads leads_;
  std::optional<End> end_;
  bool seeks_feeds_count_ = false;
  int jumps_left_ = 0;
};

}  // namespace lockstep
