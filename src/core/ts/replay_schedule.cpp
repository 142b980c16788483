#include "core/ts/replay_schedule.h"

#include <algorithm>
#include <utility>

namespace lockstep::ts {
namespace {

constexpr Duration kLongestStep = 2s;
/// Five times what the standard allows.
constexpr Duration kLongestWithoutPcr = 500ms;
constexpr size_t kSliceBytes = 7 * kPacketBytes;
/// Past this without a stamp, the clock's PID is gone.
constexpr size_t kMostHeldBytes = size_t{8} << 20U;
/// For a stream that has never had stamps: 8 Mbps.
constexpr Duration kTimePerByte = 1us;

}  // namespace

void ReplaySchedule::add(const Packet& packet) {
  if (shows_clock_gone(packet)) {
    forget_clock();
    // What is held goes by the new clock too. It opens with the old one's last stamp.
    const Bytes held = std::exchange(held_, {});
    held_.assign(held.begin(), held.begin() + kPacketBytes);
    hand_over({});
    at_ += last_step_;
    for_each_packet(ByteView(held).subspan(kPacketBytes), [this](const Packet& one) { take(one); });
  }
  take(packet);
}

void ReplaySchedule::take(const Packet& packet) {
  if (const std::optional<Ticks> stamp = stamp_of(packet)) {
    const Duration step = last_stamp_ ? to_duration(ticks_between(*last_stamp_, *stamp)) : 0s;
    const bool continues = step >= 0s && step <= kLongestStep;
    if (continues && step > 0s) {
      last_step_ = step;
      stamped_time_ += step;
      stamped_bytes_ += held_.size();
    }
    hand_over(continues ? step : last_step_);
    last_stamp_ = stamp;
    rivals_.clear();
  } else if (held_.size() >= kMostHeldBytes) {
    flush();
    forget_clock();
  }
  held_.insert(held_.end(), packet.bytes().begin(), packet.bytes().end());
}

void ReplaySchedule::flush() {
  const bool stamped = last_stamp_ && held_.size() < kMostHeldBytes;
  const double seconds_per_byte =
      stamped_bytes_ > 0 ? to_seconds(stamped_time_) / static_cast<double>(stamped_bytes_)
                         : to_seconds(kTimePerByte);
  hand_over(stamped ? last_step_
                    : from_seconds(seconds_per_byte * static_cast<double>(held_.size())));
  last_stamp_.reset();
}

bool ReplaySchedule::shows_clock_gone(const Packet& packet) {
  if (clock_pid_ == kNullPid) return false;
  const std::optional<Ticks> pcr = packet.pcr();
  const std::optional<Ticks> stamp = pcr ? pcr : pes_start(packet).value_or(PesStart{}).dts;
  if (!stamp || (packet.pid() == clock_pid_ && (pcr || !has_pcr_))) return false;
  Ticks& first = rivals_.try_emplace({packet.pid(), pcr.has_value()}, *stamp).first->second;
  const Duration run = to_duration(ticks_between(first, *stamp));
  if (run < 0s) first = *stamp;
  return run > (pcr ? kLongestWithoutPcr : kLongestStep);
}

void ReplaySchedule::forget_clock() {
  clock_pid_ = kNullPid;
  has_pcr_ = false;
  rivals_.clear();
}

std::optional<Ticks> ReplaySchedule::stamp_of(const Packet& packet) {
  const std::optional<Ticks> pcr = packet.pcr();
  const std::optional<Ticks> dts = pes_start(packet).value_or(PesStart{}).dts;
  if (!has_pcr_ && (pcr || (dts && clock_pid_ == kNullPid))) {
    clock_pid_ = packet.pid();
    has_pcr_ = pcr.has_value();
    last_stamp_.reset();
  }
  if (packet.pid() != clock_pid_) return std::nullopt;
  if (!has_pcr_) return dts;
  if (pcr) {
    const auto lead = dts ? std::optional(ticks_between(*pcr, *dts)) : std::nullopt;
    frame_locked_ = lead && (lead == lead_ || !last_stamp_);
    lead_ = lead;
    return pcr;
  }
  return dts && lead_ && frame_locked_ ? std::optional(*dts - *lead_) : std::nullopt;
}

void ReplaySchedule::hand_over(Duration span) {
  const size_t slice_bytes = frame_locked_ ? held_.size() : kSliceBytes;
  for (size_t done = 0; done < held_.size(); done += slice_bytes) {
    const Duration into = span * static_cast<std::int64_t>(done) / std::ssize(held_);
    handler_(at_ + into, ByteView(held_).subspan(done, std::min(slice_bytes, held_.size() - done)));
  }
  held_.clear();
  at_ += span;
}

}  // namespace lockstep::ts
