#pragma once

// Edges hold no log, so a set with one server would lose it with that disk. A source that hears
// fewer than two other servers leaves a sealed copy with a few of its edges, which give it back to
// any source that is behind.
//
// A long log is sealed in volumes, so that a change sends only what follows the last.
//
// For an only server, those edges stand in for the other servers. A change is confirmed once one of
// them has it, and after a start the source decides nothing until it has heard them all.
//
// An old disk remembers earlier holders, so those must lead to the present ones. Each copy names
// the holders, and an only server changes them only once one of them has a copy with the new list.
// After a start it cannot tell the holders from edges that a copy only proposed. So it confirms
// nothing until each that it had to hear has a copy from this run.

#include "core/control/own_view.h"
#include "core/control/voter.h"

namespace lockstep {

class Copies {
 public:
  Copies(Neighbourhood& around, const DecisionLog& log, Voter& voter)
      : around_(around), log_(log), voter_(voter) {}

  /// Call it a few times a second, while no other server lacks the head.
  void leave(LocalTime now, bool is_only_server);
  /// The entries of one that an edge has given back, unless it is false or of no use.
  std::vector<SignedEntry> open(NodeId edge, ByteView letter);
  void forget(NodeId edge) { left_.erase(edge); }

  /// The edges that were left a copy and have not shown since this server started that they have
  /// nothing later.
  [[nodiscard]] std::vector<Keeper> unheard() const;
  /// Nothing once none is untold, and any holder has the log up to there.
  [[nodiscard]] std::vector<Keeper> awaited(const Position& entry) const;
  void tick(LocalTime now);

 private:
  struct Left {
    Position sent;
    Position received;
    /// The digests of the volumes.
    std::vector<Digest> sent_digests;
    std::vector<Digest> received_digests;
    /// The edges that the last copy named.
    std::vector<KnownServer> sent_names;
    std::uint64_t sent_serial = 0;
    std::uint64_t received_serial = 0;
    bool was_given_back = false;
    LocalTime asked_at = kLongAgo;
  };

  [[nodiscard]] std::optional<Gossip::Word> word_of(const std::string& edge) const;
  [[nodiscard]] std::optional<Position> position_of(const std::string& edge) const;
  [[nodiscard]] std::vector<Keeper> holders() const;
  /// The holders that were heard after the start, and have had no copy since.
  [[nodiscard]] std::vector<Keeper> untold() const;
  void choose_holders(LocalTime now);
  [[nodiscard]] bool may_change_holders() const;
  /// The edges that get copies and are named in them: the chosen ones, then any other holders.
  [[nodiscard]] std::vector<KnownServer> named() const;
  /// Whether a copy with that serial may name holders that this source's disk did not.
  [[nodiscard]] bool is_news(std::uint64_t serial) const {
    return serial > serial_of_disk_.value_or(voter_.copy_serial());
  }
  /// Whether the copy and this log have forked, and the copy has a decision after that.
  [[nodiscard]] bool is_other_branch(std::span<const SignedEntry> copy) const;
  [[nodiscard]] SecretSeed secret() const;
  /// Closes a volume if that is due, and returns the rest. Nothing while more volumes are due,
  /// since a turn has time for only one.
  std::optional<SealedLog::Volume> seal_rest();
  void send(LocalTime now, NodeId edge, const SealedLog::Volume& rest);

  Neighbourhood& around_;
  const DecisionLog& log_;
  Voter& voter_;
  std::map<NodeId, Left> left_;
  std::set<std::string> heard_;
  std::set<NodeId> untold_;
  /// The edges whose copies hide nothing from this source, and the Voter's serial before it opened
  /// any.
  std::set<NodeId> read_;
  std::optional<std::uint64_t> serial_of_disk_;
  /// The holders that this source wants, and that list's serial. The Voter has both once the
  /// change is confirmed.
  std::vector<KnownServer> chosen_;
  std::uint64_t serial_ = 0;
  bool has_chosen_ = false;
  /// Each with its last entry.
  std::vector<std::pair<SealedLog::Volume, Position>> volumes_;
  SecretSeed sealed_with_{};
};

}  // namespace lockstep
