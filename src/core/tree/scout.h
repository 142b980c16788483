#pragma once

#include "core/tree/candidate.h"
#include "core/tree/directory.h"

namespace lockstep {

/// Keeps a handful of servers under measurement: the near ones, and a changing sample of the rest.
class Scout {
 public:
  using Candidates = std::map<NodeId, Candidate>;

  Scout(TreeContext& context, const Directory& directory, std::vector<Address> join, LocalTime now);

  void set_join(std::vector<Address> join) { join_ = std::move(join); }
  Candidates& candidates() { return candidates_; }
  [[nodiscard]] const Candidates& candidates() const { return candidates_; }
  Candidate* find(NodeId id);

  void peer_up(LocalTime now, const Peer& peer);
  /// Null if the sender is not a candidate and there is no reason to make it one.
  Candidate* handle_offer(LocalTime now, LocalTime arrived, const Peer& from, Offer offer);

  /// Dials, and changes the sample. `searching`: the node has no healthy parent.
  void explore(LocalTime now, bool searching);
  /// Whether the candidate's next probe is due. `troubled_since`: when the search began.
  [[nodiscard]] bool is_probe_due(LocalTime now, const Candidate& candidate,
                                  std::optional<LocalTime> troubled_since) const;
  /// When any server last answered.
  [[nodiscard]] LocalTime answered_at() const { return answered_at_; }

 private:
  [[nodiscard]] size_t room() const;
  [[nodiscard]] bool is_essential(NodeId id, Role role) const;
  Candidate& add(LocalTime now, NodeId id, Role role, const std::string& region);
  void add_from_directory(LocalTime now, bool wants_sources);
  void drop_worst(LocalTime now);
  void dial_join_addresses(LocalTime now);

  TreeContext& context_;
  const Directory& directory_;
  std::vector<Address> join_;
  size_t join_offset_;
  Candidates candidates_;
  LocalTime started_at_;
  LocalTime answered_at_ = kLongAgo;
  LocalTime explored_at_ = kLongAgo;
  LocalTime sample_changed_at_;
};

}  // namespace lockstep
