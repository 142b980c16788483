#pragma once

// A child says in each order all that it wants, and an order lapses unless it is renewed. So a
// supplier needs no goodbye, and a lost order costs only time.

#include "core/fanout/stream_sender.h"
#include "core/fanout/token_bucket.h"
#include "core/feed/feed.h"

namespace lockstep {

/// Serves one node over one path, at its pace, for as long as its last order holds.
class Child {
 public:
  Child(Path path, Role role, const Order& first);

  void handle_order(LocalTime now, FeedTime arrived, Feed& feed, const Order& order);
  /// Where its packets go. What went to an earlier address is taken as never sent.
  void note_address(const std::optional<Address>& address);
  /// Drops an order that has not been renewed in time.
  void lapse(LocalTime now);
  /// The rate that the uplink can spare it when all children are busy.
  void set_share(double bits_per_second) { share_bps_ = bits_per_second; }

  /// Sends what is due, within its pace and `allowance` bytes; returns the bytes sent.
  double send(const SendTurn& turn, const Feed& feed, double allowance);
  /// Whether more is due, and only the allowance held it back.
  [[nodiscard]] bool wants_more() const { return backlogged_ && pace_.bytes() > 0; }
  /// What it cannot do without just now: enough to keep up, or all that it can get if it is pressed
  /// for time. Catching up with time in hand can wait.
  double urgent_bytes(LocalTime now, double steady_bps);
  [[nodiscard]] LocalTime next_wake() const { return next_wake_; }

  [[nodiscard]] Path path() const { return path_; }
  [[nodiscard]] Role role() const { return role_; }
  [[nodiscard]] const Terms& terms() const { return service_.terms; }
  [[nodiscard]] bool has_order() const { return !senders_.empty(); }
  /// Whether it takes a part of the feed all the time, and not only what others fail to bring.
  [[nodiscard]] bool is_subscribed() const { return has_order() && !terms().stripe.empty(); }
  [[nodiscard]] LocalTime ordered_at() const { return ordered_at_; }
  /// Whether its orders have stopped, or show that nothing has reached it for a while.
  [[nodiscard]] bool is_out_of_reach(LocalTime now) const;
  [[nodiscard]] LocalTime subscribed_at() const { return subscribed_at_; }
  /// Whether its orders show that it has the start of `epoch`.
  [[nodiscard]] bool knows(Epoch epoch) const { return newest_reported_ >= epoch; }

 private:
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
  LocalTime subscribed_at_ = kLongAgo;
  Service service_;
  Epoch newest_reported_ = 0;
  std::vector<StreamSender> senders_;
  TokenBucket pace_;
  TokenBucket steady_;
  bool pressed_ = false;
  double share_bps_ = 1e12;
  bool backlogged_ = false;
  /// Until then it gathers.
  LocalTime rests_until_ = kLongAgo;
  LocalTime next_wake_ = kNever;
};

}  // namespace lockstep
