#pragma once

// The lease's messages between a source and a host whose ballots do not come through the feed, as
// when it has the feed closed. They go on the link of the two; see host/seats.h.

#include "core/feed/signed_epoch.h"
#include "core/lease/voter.h"

namespace lockstep {

struct LinkCall {
  // As in a Call.
  std::uint64_t epoch = 0;
  FeedTime time{};
  std::uint32_t roll = 0;
  bool is_apart = false;
  Leave leave = Leave::kGiven;
  /// Of the source's roll, whether or not it needs the lease.
  std::uint32_t version = 0;
  std::optional<Briefing> briefing;

  static auto fields(auto& self) {
    return std::tie(self.epoch, self.time, self.roll, self.is_apart, self.leave, self.version,
                    self.briefing);
  }
};

struct LinkBallot {
  LeaseBallot ballot;
  /// If the source's is older.
  std::optional<Signed<LeaseRoll>> roll;

  static auto fields(auto& self) { return std::tie(self.ballot, self.roll); }
};

}  // namespace lockstep
