#include "lab/real/feeder.h"

#include <fmt/format.h>

#include <algorithm>

#include "lab/real/priority.h"
#include "lab/world/encoder.h"

namespace lockstep::lab {
namespace {

constexpr size_t kPacketBytes = 188;
constexpr Duration kLongestFlush = 5ms;
constexpr Duration kLongestNap = 20ms;
/// A source may take a real encoder's frames for so much earlier, beyond their lateness.
constexpr Duration kRealEncoderSlack = 50ms;
/// The frame rate of an encoder that seems later still may not be the scenario's.
constexpr Duration kLatestRealFrame = 750ms;

Command encoder_process(std::string command, const Address& to) {
  constexpr std::string_view kUrl = "{url}";
  const size_t place = command.find(kUrl);
  if (place == std::string::npos)
    throw std::runtime_error("the encoder's command must send to {url}");
  command.replace(place, kUrl.size(), "udp://" + to.to_string());
  return {.words = {"sh", "-c", "exec " + command}, .errors = STDERR_FILENO};
}

bool is_input_cut(const World& world, NodeIndex source, TrueTime now) {
  return std::ranges::any_of(world.faults(), [&](const Fault& fault) {
    return fault.kind == FaultKind::kCutInput && fault.target == source && fault.covers(now);
  });
}

}  // namespace

std::string test_picture_encoder(const FeedSpec& feed, std::string_view size,
                                 std::string_view pattern) {
  constexpr double kAudioAndMuxKbps = 350;
  const int kbps = static_cast<int>(std::max(100.0, (feed.mbps * 1000) - kAudioAndMuxKbps));
  return fmt::format(
      "ffmpeg -nostdin -loglevel error -re -f lavfi -i {5}=size={0}:rate={1} "
      "-re -f lavfi -i sine=frequency=440:beep_factor=2:sample_rate=48000 "
      R"(-vf "drawtext=timecode='00\:00\:00\:00':rate={1}:font=monospace:fontsize=h/6:)"
      R"(fontcolor=white:box=1:boxcolor=black:boxborderw=12:x=(w-tw)/2:y=(h-th)/2" )"
      "-c:v libx264 -preset ultrafast -tune zerolatency -threads 4 -pix_fmt yuv420p -g {2} "
      "-b:v {3}k -maxrate {3}k -bufsize {4}k -c:a aac -b:a 128k "
      "-f mpegts -flush_packets 1 '{{url}}?pkt_size=1316'",
      size, feed.fps, feed.keyframe_every, kbps, kbps / 4, pattern);
}

Feeder::Feeder(const World& world, const TrueClock& clock, Plan plan)
    : world_(world),
      clock_(clock),
      plan_(std::move(plan)),
      socket_(Address::v4(INADDR_LOOPBACK, 0)),
      cutter_([this](const Sighting& frame) { plan_.on_frame(frame, slack_of(frame)); }) {
  for (const auto& [source, address] : plan_.inputs) senders_.try_emplace(source, socket_);
  if (!plan_.command.empty()) {
    if (std::ranges::count(world.faults(), FaultKind::kStopEncoder, &Fault::kind) > 0) {
      throw std::runtime_error("stop_encoder works on the synthetic feed only; use cut_input");
    }
    process_.emplace(encoder_process(plan_.command, socket_.address()));
  }
  thread_ = std::jthread([this](const std::stop_token& stop) {
    raise_priority(kWorldPriority);
    process_ ? pass_on_video(stop) : play_synthetic(stop);
    cutter_.flush();
  });
}

void Feeder::check_encoder() {
  if (process_ && process_->exit_code())
    throw std::runtime_error("the encoder's command has ended");
}

void Feeder::play_synthetic(const std::stop_token& stop) {
  Encoder encoder(world_, plan_.encoder);
  std::vector<Bytes> datagrams;
  while (true) {
    const TrueTime due = encoder.next_time();
    datagrams.clear();
    while (due != kEndOfTime && encoder.next_time() == due) {
      const ByteView datagram = encoder.take();
      datagrams.emplace_back(datagram.begin(), datagram.end());
    }
    const Duration ahead = plan_.clock_ahead != nullptr ? plan_.clock_ahead->load() : Duration{};
    if (!wait_until(due + ahead, stop)) return;
    for (const Bytes& datagram : datagrams) send(due, datagram);
    const TrueTime now = flush();
    // This may end the frame before, which is reported with its own slack.
    for (const Bytes& datagram : datagrams) cutter_.add(now, datagram);
    slack_ = now - ahead - due;
  }
}

Duration Feeder::slack_of(const Sighting& frame) {
  if (!is_real_) return slack_;
  // An encoder that has fallen behind its frame rate catches up. The extra hundredth is for drift.
  const Duration period = from_seconds(1.01 / world_.feed_spec(world_.feed()).fps);
  const TrueTime last = std::exchange(last_frame_at_, frame.first_byte).value_or(frame.first_byte);
  slack_ = std::clamp<Duration>(slack_ + (frame.first_byte - last) - period, 0s, kLatestRealFrame);
  return slack_ + kRealEncoderSlack;
}

void Feeder::pass_on_video(const std::stop_token& stop) {
  is_real_ = true;
  Bytes uncut;
  UdpReceiver receiver(socket_);
  Poller<UdpReceiver> poller;
  poller.add(socket_.descriptor(), receiver);
  while (!stop.stop_requested()) {
    poller.visit_ready(kLongestNap, [&](UdpReceiver& ready) {
      while (const ReceivedDatagram* datagram = ready.next()) {
        uncut.insert(uncut.end(), datagram->bytes.begin(), datagram->bytes.end());
        const TrueTime now = clock_.now();
        send(now, datagram->bytes);
        // The cutter takes whole transport packets, which a datagram need not hold.
        const size_t whole = uncut.size() / kPacketBytes * kPacketBytes;
        cutter_.add(now, ByteView(uncut).first(whole));
        uncut.erase(uncut.begin(), uncut.begin() + static_cast<std::ptrdiff_t>(whole));
      }
    });
    flush();
  }
}

TrueTime Feeder::flush() {
  const TrueTime began = clock_.now();
  for (auto& [source, sender] : senders_) sender.flush();
  const TrueTime ended = clock_.now();
  return ended - began > kLongestFlush ? ended : began;
}

bool Feeder::wait_until(TrueTime time, const std::stop_token& stop) {
  while (time - clock_.now() > 2 * kLongestNap && !stop.stop_requested()) {
    std::this_thread::sleep_for(kLongestNap);
    cutter_.add(clock_.now(), {});
  }
  if (stop.stop_requested()) return false;
  sleep_until(clock_.local(time));
  return true;
}

void Feeder::send(TrueTime now, ByteView datagram) {
  for (auto& [source, sender] : senders_) {
    if (is_input_cut(world_, source, now)) continue;
    std::ranges::copy(datagram, sender.add(plan_.inputs[source], datagram.size()).begin());
  }
}

}  // namespace lockstep::lab
