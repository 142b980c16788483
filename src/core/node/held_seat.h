#pragma once

// A host's part in one feed's lease: its papers, and the votes that it has promised. The host keeps
// it whether the feed is open or closed, so it is one voter either way.

#include "core/link/links.h"
#include "core/node/link_votes.h"

namespace lockstep {

class HeldSeat {
 public:
  HeldSeat(const Links& links, std::string feed, LocalTime now);
  HeldSeat(const HeldSeat&) = delete;
  HeldSeat& operator=(const HeldSeat&) = delete;

  [[nodiscard]] LeasePapers& papers() { return papers_; }
  [[nodiscard]] LeaseVoter& voter() { return voter_; }
  [[nodiscard]] bool is_seated() const;
  [[nodiscard]] bool is_genuine(const Signed<LeaseRoll>& roll) const;

  // Of a relay or an edge.
  void take(const Briefing& briefing);
  /// Of the roll that a leader goes by.
  void hear_version(std::uint32_t version);
  /// Nothing if it is voting for a source that the feed would prefer. To answer two by turns would
  /// keep both waiting.
  std::optional<LinkBallot> answer(LocalTime now, NodeId source, const LinkCall& call);

  /// What to store, if it has changed since the last call.
  std::optional<Bytes> take_unsaved();
  void recall(ByteView stored);

 private:
  struct Caller {
    NodeId id{};
    LocalTime called_at = kLongAgo;
    Epoch epoch = 0;
    Leave leave = Leave::kGiven;
  };
  /// All that tells one state of the papers from another.
  using Summary = std::tuple<std::uint32_t, Signature, bool, Pledges, bool, bool, bool>;

  const Links& links_;
  std::string feed_;
  LeasePapers papers_;
  LeaseVoter voter_;
  Caller caller_;
  Summary saved_;
};

}  // namespace lockstep
