#include "core/input/sender_lock.h"

#include <set>
#include <utility>

#include "core/base/frame.h"
#include "core/input/rtp.h"

namespace lockstep::io {
namespace {

/// Longer than the pause between two frames.
constexpr Duration kSilenceToMove = 100ms;
/// Datagrams that may be lost while a NAT starts again.
constexpr std::uint16_t kMostLostInMove = 4096;

bool shows_feed(ByteView bytes) {
  // One or two bytes in the right places happen in any junk.
  constexpr size_t kThreePackets = size_t{3} * 204;
  const bool starts_packet = !bytes.empty() && bytes[0] == ts::kSyncByte &&
                             (bytes.size() % ts::kPacketBytes == 0 || bytes.size() % 204 == 0);
  if ((starts_packet || bytes.size() >= kThreePackets) && ts::could_be_transport_stream(bytes))
    return true;
  const std::optional<RtpPacket> packet = parse_rtp(bytes);
  return packet && packet->carries_transport_stream();
}

}  // namespace

void SenderLock::add(const Address& from, Chunk chunk) {
  const LocalTime arrived = chunk.arrived;
  if (from == sender_) {
    const bool plausible = follow(chunk);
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
  // The end of a burst that was cut anywhere may be too short to show anything.
  const bool plausible = shows_feed(chunk.bytes) || (!held_.empty() && from == newcomer_);
  if (!vacant && (!plausible || !room)) {
    ignore(from);
    return;
  }
  if (held_.empty()) {
    held_bytes_ = 0;
    is_stranger_ = !sender_;
  }
  newcomer_ = from;
  held_bytes_ += chunk.bytes.size() + sizeof chunk;
  held_.push_back(std::move(chunk));
  advance(arrived);
}

bool SenderLock::follow(const Chunk& chunk) {
  if (!shows_feed(chunk.bytes)) {
    aligner_.add(chunk.bytes);
    return std::exchange(has_found_packets_, false);
  }
  if (chunk.bytes[0] == ts::kSyncByte) {
    ts::for_each_packet(chunk.bytes,
                        [&](const ts::Packet& packet) { trace_.counters.note(packet); });
  } else if (const std::optional<RtpPacket> packet = parse_rtp(chunk.bytes)) {
    trace_.rtp_source = packet->source;
    trace_.rtp_sequence = packet->sequence;
  }
  return true;
}

bool SenderLock::is_sender_moved() const {
  // A new connection is a new sender, with numbers of its own.
  if (!sender_ || !held_.front().may_hide_loss || ignored_ == newcomer_) return false;
  if (const std::optional<RtpPacket> first = parse_rtp(held_.front().bytes)) {
    const auto lost = static_cast<std::uint16_t>(first->sequence - trace_.rtp_sequence - 1);
    return first->source == trace_.rtp_source && lost < kMostLostInMove;
  }
  // One counter fits by chance one time in 16.
  ts::PacketCounters counters = trace_.counters;
  std::set<ts::Pid> vouching;
  bool follows = sender_->ip == newcomer_.ip && !lost_;
  for (const Chunk& chunk : held_) {
    follows &= chunk.bytes.size() % ts::kPacketBytes == 0;
    ts::for_each_packet(chunk.bytes, [&](const ts::Packet& packet) {
      follows &= counters.is_followed_by(packet);
      if (packet.has_payload() && trace_.counters.knows(packet.pid()))
        vouching.insert(packet.pid());
      counters.note(packet);
    });
  }
  return follows && vouching.size() > 1;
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
  if (now < next_wake()) return;
  is_stranger_ = !is_sender_moved();
  if (now >= next_wake()) hand_over();
}

void SenderLock::hand_over() {
  sender_ = newcomer_;
  if (is_stranger_) {
    trace_ = {};
    aligner_.reset();
    held_.front().join = Join::kNewSender;
    held_.front().was_ignored = std::exchange(ignored_, std::nullopt) == sender_;
    // Its first bytes may be among those that were ignored or dropped.
    held_.front().under_way |= held_.front().was_ignored;
    held_.front().under_way |= std::exchange(lost_, false);
  }
  for (Chunk& chunk : std::exchange(held_, {})) {
    if (follow(chunk)) heard_ = chunk.arrived;
    deliver_(std::move(chunk));
  }
}

LocalTime SenderLock::next_wake() const {
  return held_.empty() ? kNever : heard_ + (is_stranger_ ? kSilence : kSilenceToMove);
}

std::optional<std::string> SenderLock::take_warning() {
  if (!std::exchange(warning_due_, false) || !ignored_ || !sender_) return std::nullopt;
  return "ignoring a second sender, " + ignored_->to_string() + ", while " + sender_->to_string() +
         " sends";
}

}  // namespace lockstep::io
