#pragma once

#include "core/feed/feed.h"
#include "core/feed/stream_sender.h"
#include "core/feed/token_bucket.h"

namespace lockstep {

/// The sending end of the feed's link to one child: its streams, pace and pulses.
class ChildLink {
 public:
  ChildLink(NodeId child, const Feedback& first);

  /// False if a newer one has overtaken it.
  bool accept_in_order(LocalTime now, const Feedback& feedback);
  /// What was on its way to another address is lost, and need not be reported to be sent again.
  void note_address(const Address& address) {
    if (std::exchange(address_, address) != address) senders_.clear();
  }
  /// Serves the child as `feedback` asks.
  void serve(LocalTime now, Feed& feed, const Feedback& feedback, bool subscribed);
  void stop();

  /// Sends what is due, within the link's pace and `allowance` bytes; returns the bytes sent.
  double send(const SendTurn& turn, const Feed& feed, double allowance);
  /// `flowing`: the child expects packets, and would take silence for our death.
  void finish_turn(const SendTurn& turn, bool flowing);

  /// Whether more is due, and only the allowance held it back.
  [[nodiscard]] bool wants_more() const { return backlogged_ && pace_.bytes() > 0; }
  /// Whether the child has asked for something that has not been sent.
  [[nodiscard]] bool is_owed() const { return std::ranges::any_of(senders_, &StreamSender::owes); }
  [[nodiscard]] LocalTime next_wake() const { return next_wake_; }
  [[nodiscard]] const Service& service() const { return service_; }
  [[nodiscard]] LocalTime feedback_at() const { return feedback_at_; }
  /// Whether the child's reports show that it has the charter of `epoch`.
  [[nodiscard]] bool knows(Epoch epoch) const { return newest_reported_ >= epoch; }

 private:
  StreamSender& sender_for(const Stream& stream);
  [[nodiscard]] double pace_for(const Feed& feed) const;

  /// For a child that has nothing to play: it is new, or the feed is back after a gap.
  void choose_start(const SendTurn& turn, const Feed& feed);

  NodeId child_;
  Address address_;
  LinkNumber last_number_;
  std::uint16_t feedback_count_ = 0;
  LocalTime feedback_at_ = kLongAgo;
  Service service_;
  Epoch newest_reported_ = 0;
  std::vector<StreamSender> senders_;
  TokenBucket pace_;
  /// It came with nothing, and has not been sent anything yet.
  bool is_cold_ = false;
  FeedTime newest_capture_{};
  bool backlogged_ = false;
  LocalTime caught_up_at_ = kLongAgo;
  /// The shortest that the present backlog has been, and since when.
  size_t least_backlog_ = SIZE_MAX;
  LocalTime gained_at_ = kLongAgo;
  LinkNumber number_at_last_turn_;
  LocalTime pulse_at_ = kLongAgo;
  LocalTime next_wake_ = kNever;
};

}  // namespace lockstep
