#pragma once

#include <map>

#include "lab/real/child_process.h"
#include "lab/real/tap.h"
#include "lab/world/world.h"
#include "os/net/udp_sender.h"

namespace lockstep::lab {

/// A command for ffmpeg to encode H.264 and audio live, with a running timecode, at `feed`'s rates.
std::string test_picture_encoder(const FeedSpec& feed, std::string_view size = "1920x1080",
                                 std::string_view pattern = "testsrc2");

/// Plays one encoder into its sources, and reports each frame as it goes.
class Feeder {
 public:
  struct Plan {
    std::uint32_t encoder = 0;
    /// Where each source that this encoder feeds listens.
    std::map<NodeIndex, Address> inputs;
    /// A shell command that sends MPEG-TS to {url}. If it is empty the feed is synthetic.
    std::string command;
    /// Called on a thread of this object's, with how much earlier the frame may have been captured.
    std::function<void(const Sighting&, Duration slack)> on_frame;
    /// How far the clock has run ahead of true time, if it can. The synthetic feed allows for it.
    const std::atomic<Duration>* clock_ahead = nullptr;
  };

  /// A command starts at once, and the synthetic feed at kFeedStart.
  Feeder(const World& world, const TrueClock& clock, Plan plan);

  /// Throws if the command has ended.
  void check_encoder();

 private:
  void play_synthetic(const std::stop_token& stop);
  /// How long before its sending a source may date the frame.
  Duration slack_of(const Sighting& frame);
  void pass_on_video(const std::stop_token& stop);
  /// Returns false if stopped first.
  bool wait_until(TrueTime time, const std::stop_token& stop);
  void send(TrueTime now, ByteView datagram);
  /// Returns when the datagrams left, or the latest that they can have if a stall held that up.
  TrueTime flush();

  const World& world_;
  TrueClock clock_;
  Plan plan_;
  UdpSocket socket_;
  std::map<NodeIndex, UdpSender> senders_;
  FrameCutter cutter_;
  Duration slack_{};
  bool is_real_ = false;
  std::optional<TrueTime> last_frame_at_;
  std::optional<ChildProcess> process_;
  std::jthread thread_;
};

}  // namespace lockstep::lab
