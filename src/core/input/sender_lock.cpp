#include "core/input/sender_lock.h"

#include <utility>

#include "core/base/frame.h"
#include "core/input/rtp.h"
#include "core/ts/aligner.h"

namespace lockstep::io {
namespace {

bool could_be_feed(ByteView bytes) {
  if (ts::could_be_transport_stream(bytes)) return true;
  const std::optional<RtpPacket> packet = parse_rtp(bytes);
  return packet && packet->carries_transport_stream();
}

}  // namespace

void SenderLock::add(const Address& from, Chunk chunk) {
  const LocalTime arrived = chunk.arrived;
  const bool plausible = could_be_feed(chunk.bytes);
  if (from == sender_) {
    if (plausible) heard_ = arrived;
    if (plausible && !held_.empty()) {
      ignore(newcomer_);
      held_.clear();
    }
    if (std::exchange(lost_, false)) chunk.join = Join::kAfterLoss;
    deliver_(std::move(chunk));
    return;
  }

  if (is_rtcp(chunk.bytes)) return;
  // Junk is let through only when there is nothing else, so that the framer can name it.
  const bool vacant = arrived >= heard_ + kSilence && held_.empty();
  const bool room = held_.empty() || (from == newcomer_ && held_bytes_ < kMaxFrameBytes);
  if (!vacant && (!plausible || !room)) {
    ignore(from);
    return;
  }
  if (held_.empty()) held_bytes_ = 0;
  newcomer_ = from;
  held_bytes_ += chunk.bytes.size() + sizeof chunk;
  held_.push_back(std::move(chunk));
  advance(arrived);
}

void SenderLock::ignore(const Address& sender) {
  ignored_ = sender;
  warning_due_ = true;
}

void SenderLock::release(const Address& sender) {
  if (sender != sender_) return;
  sender_.reset();
  heard_ = kLongAgo;
}

void SenderLock::advance(LocalTime now) {
  if (now >= next_wake()) hand_over();
}

void SenderLock::hand_over() {
  sender_ = newcomer_;
  if (could_be_feed(held_.back().bytes)) heard_ = held_.back().arrived;
  held_.front().join = Join::kNewSender;
  // Its first bytes may be among those that were ignored or dropped.
  held_.front().under_way |= std::exchange(ignored_, std::nullopt) == sender_;
  held_.front().under_way |= std::exchange(lost_, false);
  for (Chunk& chunk : std::exchange(held_, {})) deliver_(std::move(chunk));
}

LocalTime SenderLock::next_wake() const { return held_.empty() ? kNever : heard_ + kSilence; }

std::optional<std::string> SenderLock::take_warning() {
  if (!std::exchange(warning_due_, false) || !ignored_ || !sender_) return std::nullopt;
  return "ignoring a second sender, " + ignored_->to_string() + ", while " + sender_->to_string() +
         " sends";
}

}  // namespace lockstep::io
