#pragma once

#include "core/feed/token_bucket.h"
#include "core/tree/candidate.h"
#include "core/tree/context.h"

namespace lockstep {

/// Fetches what cannot wait for a new address to be proved.
///
/// A silent parent may be sending to an address that this node no longer has. Proving the new one
/// takes two round trips, and until then the parent may send there nothing larger than what came
/// from there. So for the symbols that fall due meanwhile, the node sends requests padded to a full
/// packet, and each is answered with one row of parity.
class Rescue {
 public:
  explicit Rescue(TreeContext& context) : context_(context) {}

  /// Called every tick. It sends nothing while the parent is heard.
  void ask(LocalTime now, const Candidate& parent, const Demand& demand);

 private:
  void gather(const Stream& stream, FeedTime too_late, FeedTime due_by);

  TreeContext& context_;
  TokenBucket pace_;
  std::vector<Seq> group_;
  std::uint8_t row_ = 0;
  size_t requests_left_ = 0;
  /// Everything before it has been in a group during this silence.
  Seq gathered_to_ = 0;
  LocalTime next_group_at_ = kLongAgo;
};

}  // namespace lockstep
