#pragma once

// Measuring every server from every node would not scale. So a node keeps a handful under
// measurement, over every path: the near ones, and a changing sample of the rest. The meters are
// the host's (path_meter.h).

#include "core/pull/supplier.h"
#include "core/tree/directory.h"

namespace lockstep {

class Scout {
 public:
  Scout(TreeContext& context, const Directory& directory, PathMeters& meters,
        std::vector<Address> join, LocalTime now);

  void set_join(std::vector<Address> join) { join_ = std::move(join); }
  /// Any but a main supplier may be dropped in explore().
  Suppliers& suppliers() { return suppliers_; }
  [[nodiscard]] const Suppliers& suppliers() const { return suppliers_; }
  Supplier* find(Path path);

  void peer_up(LocalTime now, const Peer& peer);
  void peer_down(NodeId peer);
  /// Null if the sender is not under measurement.
  const Supplier* handle_offer(LocalTime now, LocalTime arrived, Path path, Offer offer);

  void note_probe(Path path, const ProbeNote& note) { probes_.emplace_back(path, note); }
  /// Brings every supplier up to date with the host's meters.
  void read_meters();
  /// Gives those the notes of the last job. Only on the host's thread.
  void write_meters();

  /// Dials, and changes the sample. `searching`: the feed is not coming as it should.
  /// False if it was too soon for that.
  bool explore(LocalTime now, bool searching);
  /// As in a Probe.
  [[nodiscard]] RegionId home() const { return home_; }
  /// When any server last answered.
  [[nodiscard]] LocalTime answered_at() const { return answered_at_; }

 private:
  struct Watched {
    Role role = Role::kRelay;
    std::string region;
    LocalTime since{};
  };

  [[nodiscard]] size_t room() const;
  /// Zero until the feed is known.
  [[nodiscard]] size_t symbol_bytes() const;
  [[nodiscard]] bool is_essential(NodeId id, Role role) const;
  [[nodiscard]] bool is_in_use(NodeId id) const;
  [[nodiscard]] size_t shortlisted_in_sample() const;
  void add_paths(NodeId id);
  void add_from_directory(LocalTime now, bool wants_sources);
  void find_home(LocalTime now);
  void add_from_shortlist(LocalTime now);
  /// Its last answers are still on their way, and would pass for quick ones to new probes.
  [[nodiscard]] bool was_just_dropped(LocalTime now, NodeId id) const;
  void drop(NodeId id);
  void drop_worst(LocalTime now);
  void dial_join_addresses(LocalTime now);

  TreeContext& context_;
  const Directory& directory_;
  PathMeters& meters_;
  Prober self_;
  std::vector<std::pair<Path, ProbeNote>> probes_;
  std::vector<std::pair<Path, AnswerNote>> answers_;
  std::vector<Address> join_;
  size_t join_offset_;
  std::map<NodeId, Watched> watched_;
  /// The last that was dropped as the worst, and when.
  std::pair<NodeId, LocalTime> dropped_{{}, kLongAgo};
  Suppliers suppliers_;
  RegionId home_ = RegionId::kNone;
  LocalTime started_at_;
  LocalTime answered_at_ = kLongAgo;
  LocalTime explored_at_ = kLongAgo;
  LocalTime sample_changed_at_;
};

}  // namespace lockstep
