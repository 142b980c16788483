#pragma once

// A child says in each order all that it wants, and an order lapses unless it is renewed. So a
// supplier needs no goodbye, and a lost order costs only time.

#include "core/fanout/receipts.h"
#include "core/fanout/stream_sender.h"
#include "core/fanout/token_bucket.h"
#include "core/feed/feed.h"

namespace lockstep {

/// Serves one node over one path, at its pace, for as long as its last order holds.
class Child {
 public:
  Child(Path path, Role role, const Order& first);

  /// `address` is where its packets now go. Returns what the order tells of their delivery.
  std::optional<PathDelivery> handle_order(LocalTime now, FeedTime arrived,
                                           const std::optional<Address>& address, Feed& feed,
                                           const Order& order);
  /// Drops an order that has not been renewed in time.
  void lapse(LocalTime now);
  /// The rate that the uplink can spare it when all children are busy.
  void set_share(double bits_per_second) { share_bps_ = bits_per_second; }
  /// Its place on the uplink; see seating.h.
  enum class Place : std::uint8_t {
    /// A guest whose seat is lent to another while it is hushed.
    kAway,
    kMember,
    kGuest,
    kTurnedAway
  };
  void set_place(Place place) { place_ = place; }
  [[nodiscard]] bool is(Place place) const { return place_ == place && has_order(); }

  /// Sends what is due, within its pace and `allowance` bytes; returns the bytes sent.
  double send(const SendTurn& turn, const Feed& feed, double allowance);
  /// Whether more is due, and only the allowance held it back.
  [[nodiscard]] bool wants_more() const { return backlogged_ && pace_.bytes() > 0; }
  /// Enough to keep up. Catching up with time in hand can wait.
  double steady_bytes(LocalTime now, double steady_bps);
  /// Whether something is waiting that can hardly be repaired if it waits longer.
  [[nodiscard]] bool is_pressed() const { return pressed_; }
  /// The last moment for sending the oldest symbol that its last turn left waiting.
  [[nodiscard]] LocalTime last_chance() const { return last_chance_; }
  [[nodiscard]] LocalTime next_wake() const { return next_wake_; }
  /// Until then it gathers, and send() does nothing.
  [[nodiscard]] LocalTime rests_until() const { return rests_until_; }

  [[nodiscard]] Path path() const { return path_; }
  [[nodiscard]] Role role() const { return role_; }
  [[nodiscard]] const Terms& terms() const { return service_.terms; }
  [[nodiscard]] bool has_order() const { return !senders_.empty(); }
  /// Whether it takes a part of the feed all the time, and not only what others fail to bring.
  [[nodiscard]] bool is_subscribed() const { return has_order() && !terms().stripe.empty(); }
  [[nodiscard]] LocalTime ordered_at() const { return ordered_at_; }
  /// Whether its orders have stopped, or show that nothing has reached it for a while.
  [[nodiscard]] bool is_out_of_reach(LocalTime now) const;
  /// It is a server that subscribes, and its host has said nothing on any feed for a moment.
  [[nodiscard]] bool is_hushed() const { return is_hushed_; }
  void set_hushed(bool is_hushed) { is_hushed_ = is_hushed; }
  /// As it reports, unless nothing has reached it for so long that the figure is stale.
  [[nodiscard]] double loss(LocalTime now) const;
  /// Whether it has no seat, and gets less than it asks for.
  [[nodiscard]] bool is_waiting(LocalTime now) const;
  /// Since when it has taken the feed without a break, and in good health.
  [[nodiscard]] LocalTime senior_since() const { return senior_since_; }
  void lose_seniority(LocalTime now) { senior_since_ = now; }
  /// By its own word, it passes the feed on to nobody.
  [[nodiscard]] bool is_dead_end() const { return is_dead_end_; }
  void set_dead_end(bool is_dead_end) { is_dead_end_ = is_dead_end; }
  /// Whether its orders show that it has the start of `epoch`.
  [[nodiscard]] bool knows(Epoch epoch) const { return newest_reported_ >= epoch; }

 private:
  /// Whether it takes the feed all the time, but its orders have stopped.
  [[nodiscard]] bool is_unheard(LocalTime now) const;
  [[nodiscard]] Duration time_for_parity(const SendTurn& turn, Duration latency,
                                         double pace_bps) const;
  [[nodiscard]] Seq waiting_behind(const Stream& stream, const Stream& newest) const;
  StreamSender& sender_for(const Stream& stream);

  Path path_;
  Role role_;
  std::optional<Address> address_;
  LinkNumber last_number_;
  std::uint16_t order_count_ = 0;
  LocalTime ordered_at_ = kLongAgo;
  LinkNumber settled_ = 0;
  /// When an order last showed progress, or nothing on its way.
  LocalTime reached_at_ = kLongAgo;
  LocalTime senior_since_ = kLongAgo;
  Service service_;
  Receipts receipts_;
  Epoch newest_reported_ = 0;
  boost::container::small_vector<StreamSender, 1> senders_;
  TokenBucket pace_;
  TokenBucket steady_;
  Place place_ = Place::kGuest;
  bool pressed_ = false;
  bool is_dead_end_ = false;
  bool is_hushed_ = false;
  LocalTime last_chance_ = kNever;
  double share_bps_ = 1e12;
  bool backlogged_ = false;
  LocalTime caught_up_at_ = kLongAgo;
  LocalTime rests_until_ = kLongAgo;
  LocalTime next_wake_ = kNever;
};

}  // namespace lockstep
