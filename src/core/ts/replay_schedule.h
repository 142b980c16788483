#pragma once

// Works out from a stored stream's own time stamps when each of its packets is due. A file has no
// arrival times, and the source must play it as an encoder would have sent it.

#include <functional>
#include <map>
#include <optional>

#include "core/ts/packet.h"

namespace lockstep::ts {

/// A file that loops keeps its schedule through a stall of its source, as an encoder would. After
/// one as long as this, which edges log, it goes on from where it was.
inline constexpr Duration kMostLoopLag = 2s;

class ReplaySchedule {
 public:
  /// `at` counts from the first packet, and runs on across a loop or any other jump in the stamps.
  using Handler = std::function<void(Duration at, ByteView packets)>;

  explicit ReplaySchedule(Handler handler) : handler_(std::move(handler)) {}

  /// Packets are held until the next time stamp.
  void add(const Packet& packet);
  void add_all(ByteView packets) {
    for_each_packet(packets, [this](const Packet& packet) { add(packet); });
  }
  /// Hands over what is held, at the end of the stream.
  void flush();

 private:
  void take(const Packet& packet);
  /// Whether another PID's stamps have now run on for so long that the clock's PID must be gone.
  bool shows_clock_gone(const Packet& packet);
  void forget_clock();
  std::optional<Ticks> stamp_of(const Packet& packet);
  void hand_over(Duration span);

  Handler handler_;
  Bytes held_;
  Duration at_{};
  std::optional<Ticks> last_stamp_;
  Duration last_step_ = 20ms;
  /// Of all that has been timed by stamps.
  size_t stamped_bytes_ = 0;
  Duration stamped_time_{};
  /// Each other PID's first PCR, or first DTS, since the clock's last stamp.
  std::map<std::pair<Pid, bool>, Ticks> rivals_;
  /// Its PCR sets the pace, or its DTS while the stream has shown no PCR.
  Pid clock_pid_ = kNullPid;
  bool has_pcr_ = false;
  /// DTS less PCR, where the last PCR came with a DTS.
  std::optional<Ticks> lead_;
  /// The muxer derives its PCR from the DTS, and live it would send each frame in one burst.
  bool frame_locked_ = false;
};

}  // namespace lockstep::ts
