#include "os/net/send_pool.h"

#include <algorithm>

#include "os/net/scheduling.h"

namespace lockstep {
namespace {

/// Enough to be worth a wake-up.
constexpr size_t kLaneBytes = size_t{160} << 10U;
// In cores spent sending.
constexpr double kSpreadAbove = 0.35;
constexpr double kGatherBelow = 0.25;

}  // namespace

SendPool::Lane::~Lane() {
  sender();
  state_ = kClosed;
  state_.notify_all();
}

UdpSender& SendPool::Lane::sender() {
  state_.wait(kSending);
  return sender_;
}

void SendPool::Lane::flush_aside() {
  try {
    if (!thread_.joinable()) thread_ = std::jthread(&Lane::work, this);
  } catch (const std::system_error&) {
    sender_.flush();
    return;
  }
  state_ = kSending;
  state_.notify_all();
}

void SendPool::Lane::work() {
  pthread_setname_np(pthread_self(), "send");
  if (realtime_) raise_priority(Priority::kForwarding);
  for (state_.wait(kIdle); state_ == kSending; state_.wait(kIdle)) {
    sender_.flush();
    state_ = kIdle;
    state_.notify_all();
  }
}

SendPool::SendPool(const UdpSocket& socket, size_t lanes, bool realtime)
    : sender_(&lanes_.emplace_back(socket, realtime).sender()) {
  while (lanes_.size() < lanes) lanes_.emplace_back(socket, realtime);
}

MutableBytes SendPool::add(const Address& to, size_t size, const Origin& from) {
  // Lanes change only between destinations, so that a peer's burst keeps its order.
  if (spreading_ && sender_->queued_bytes() >= kLaneBytes && to != last_to_) {
    lanes_[filling_].flush_aside();
    filling_ = (filling_ + 1) % lanes_.size();
    sender_ = &lanes_[filling_].sender();
  }
  last_to_ = to;
  return sender_->add(to, size, from);
}

void SendPool::flush() {
  sender_->flush();
  for (Lane& lane : lanes_) {
    if (UdpSender& sender = lane.sender(); &sender != sender_) sender.flush();
  }
}

bool SendPool::blocked() const { return std::ranges::any_of(lanes_, &Lane::blocked); }

SendFailures SendPool::take_failures() {
  SendFailures all;
  for (Lane& lane : lanes_) {
    const SendFailures some = lane.sender().take_failures();
    if (some.datagrams > 0) all = {all.datagrams + some.datagrams, some.error, some.to};
  }
  return all;
}

void SendPool::review(LocalTime now) {
  Duration busy{};
  for (Lane& lane : lanes_) busy += lane.sender().take_busy_time();
  const double cores = to_seconds(busy) / to_seconds(now - std::exchange(reviewed_at_, now));
  set_spreading(cores > (spreading_ ? kGatherBelow : kSpreadAbove));
}

}  // namespace lockstep
