#pragma once

// A relay's or source's side of the feed: it answers probes with offers, and fills orders.

#include "core/fanout/seating.h"
#include "core/fanout/watchers.h"
#include "core/tree/directory.h"

namespace lockstep {

class Fanout {
 public:
  Fanout(TreeContext& context, const Directory& directory);

  void handle_probe(LocalTime now, LocalTime arrived, const Peer& from, Path path,
                    const Probe& probe, bool may_feed);
  void handle_order(LocalTime now, LocalTime arrived, const Peer& from, Path path,
                    const Order& order);
  void peer_down(LocalTime now, NodeId peer);
  /// Tells everyone who watches this server of a new epoch, without waiting to be asked.
  void announce(LocalTime now);
  /// Goes on serving, but tells everyone to go elsewhere.
  void drain() { draining_ = true; }

  /// Called about every 10 ms.
  void tick(LocalTime now, Supply supply);
  /// A feed that is not flowing takes no room from others.
  void set_flowing(bool is_flowing) { is_flowing_ = is_flowing; }
  /// Something that children may want reached this machine at `arrived`.
  void note_news(LocalTime arrived) {
    next_wake_ = std::min(next_wake_, turn_for(arrived, arrived));
  }
  /// How long news may wait for more, since each turn of sending has a fixed cost.
  [[nodiscard]] Duration patience() const { return patience_; }

  // For the host's Uplinks, which serves the seats between the beginning and the end of a turn.
  void set_ceilings(LocalTime now, LineIndex line, const std::optional<Ceilings>& ceilings);
  [[nodiscard]] Load load_on(LineIndex line) const {
    return is_flowing_ ? seats_[line].load() : Load{};
  }
  /// What its first copy takes, whether or not anybody has asked for that yet.
  [[nodiscard]] double first_copy_bps() const { return seats_.front().least_bps(); }
  [[nodiscard]] bool is_flowing() const { return is_flowing_; }
  void set_room_to_lead(RoomToLead room) { context_.room_to_lead = room; }
  /// Only while there is somebody to serve.
  [[nodiscard]] Duration latency() const { return context_.feed.beacon().latency; }
  /// A source's input comes in batches already, so it never waits.
  [[nodiscard]] bool is_due(LocalTime now) const {
    return now >= next_wake_ || context_.role == Role::kSource;
  }
  /// Nothing if there is nobody to serve.
  std::optional<SendTurn> begin_turn(LocalTime now);
  void end_turn(LocalTime now);
  std::span<Seating> seats() { return seats_; }
  [[nodiscard]] LocalTime next_wake() const { return next_wake_; }

  [[nodiscard]] const Demand& demand() const { return demand_; }
  [[nodiscard]] std::vector<const Child*> subscribers() const;
  /// Whether this server is past its processor, and has no time to serve that path.
  [[nodiscard]] bool leaves_out(LocalTime now, Path path) const;
  [[nodiscard]] std::span<const Seating> seats() const { return seats_; }
  /// Whether it sends the feed to anyone.
  [[nodiscard]] bool is_serving() const;
  /// Whether some node takes the feed from here, or some edge counts on it as a backup.
  [[nodiscard]] bool is_wanted() const { return watchers_.has_takers(); }
  [[nodiscard]] const Watchers& watchers() const { return watchers_; }
  [[nodiscard]] bool leads() const { return context_.leading; }
  [[nodiscard]] bool draining() const { return draining_; }
  [[nodiscard]] const SendCounters& counters() const { return counters_; }

 private:
  /// When to send what is due at `due` and was learnt of at `known`.
  [[nodiscard]] LocalTime turn_for(LocalTime due, LocalTime known) const;
  void send_offer(LocalTime now, Path path, const Watchers::Watcher& watcher,
                  std::optional<Offer::Echo> echo);
  [[nodiscard]] bool is_beacon_due(LocalTime now, Path path,
                                   const Watchers::Watcher& watcher) const;
  /// At a full source, hands the first copy to a nearer relay that bids for it.
  void name_first_copy(LocalTime now, Path asker, Offer& offer) const;
  [[nodiscard]] bool can_afford_offer(LocalTime now, Path path, size_t bytes);
  [[nodiscard]] int voices_of(const Child& child) const;
  /// Whether a seat at its own supplier would bring the feed to nobody else in good time.
  [[nodiscard]] bool is_dead_end(LocalTime now) const;
  [[nodiscard]] bool is_hushed(LocalTime now, NodeId server) const;
  [[nodiscard]] Seating::Position position(LocalTime now) const;
  void seat_children(LocalTime now);
  void gather_demand();
  void repeat_announcement(LocalTime now);

  TreeContext& context_;
  const Directory& directory_;
  Supply supply_;
  FlatMap<Path, std::unique_ptr<Child>> children_;
  /// Every subscriber has shown that it has the start of this epoch.
  std::optional<Epoch> known_to_all_;
  LocalTime announced_at_ = kLongAgo;
  LocalTime next_announcement_ = kLongAgo;
  /// One for each line.
  std::vector<Seating> seats_;
  /// The servers that subscribe, and whether each was hushed at the last seating.
  std::vector<std::pair<NodeId, bool>> hushes_;
  PeakRate peak_rate_;
  Watchers watchers_;
  Demand demand_;
  SendCounters counters_;
  std::uint64_t routed_bytes_ = 0;
  double routed_bps_ = 0;
  bool is_flowing_ = false;
  bool draining_ = false;
  /// As of the last seating. Until the next, a seat may point to a child that has gone.
  bool keeps_relay_waiting_ = false;
  Duration patience_{};
  LocalTime next_wake_ = kNever;
  LocalTime next_seating_ = kLongAgo;
  LocalTime next_stocktaking_ = kLongAgo;
  /// For offers to edges that this server does not feed.
  TokenBucket courtesy_;
};

}  // namespace lockstep
