// The floor of playout: bare-writers THREADS SECONDS MBPS
//
// Each thread sleeps to the same deadlines at an edge's priority, and then writes a frame to a
// socket of its own on loopback, with offload. Every 60th frame is six times as large. For each
// write it prints how long after the deadline that ended, in ms.

#include <fmt/format.h>
#include <netinet/udp.h>

#include <algorithm>
#include <array>
#include <span>
#include <thread>

#include "core/base/random.h"
#include "os/net/os_clock.h"
#include "os/net/scheduling.h"
#include "os/net/socket_address.h"
#include "os/net/udp_socket.h"

namespace lockstep {
namespace {

constexpr int kFramesInSecond = 60;
constexpr int kKeyframeWeight = 6;
constexpr size_t kDatagramBytes = 1316;
constexpr size_t kRunBytes = 48 * kDatagramBytes;

std::vector<size_t> frame_sizes(int seconds, double mbps) {
  const double usual = mbps * 1e6 / 8 / (kFramesInSecond - 1 + kKeyframeWeight);
  Random random(1);
  std::vector<size_t> sizes;
  for (int frame = 0; frame < seconds * kFramesInSecond; ++frame) {
    const int weight = frame % kFramesInSecond == 0 ? kKeyframeWeight : 1;
    sizes.push_back(static_cast<size_t>(usual * weight * random.between(0.7, 1.3)));
  }
  return sizes;
}

void write_frames(LocalTime start, std::span<const size_t> sizes, const Address& decoder,
                  std::vector<Duration>& ends) {
  tighten_timers();
  raise_priority(Priority::kPlayout);
  const UdpSocket socket(*Address::parse("127.0.0.1:0"));
  socket.set_option(SOL_UDP, UDP_SEGMENT, kDatagramBytes);
  SocketAddress to(decoder);
  const std::vector<char> bytes(std::ranges::max(sizes), 1);
  ends.reserve(sizes.size());
  for (const size_t size : sizes) {
    const LocalTime due = start + (Duration(1s) * std::ssize(ends) / kFramesInSecond);
    sleep_until(due);
    for (size_t sent = 0; sent < size; sent += kRunBytes) {
      sendto(socket.descriptor(), &bytes[sent], std::min(kRunBytes, size - sent), 0, to.get(),
             to.size());
    }
    ends.push_back(local_now() - due);
  }
}

void measure(size_t threads, int seconds, double mbps) {
  const std::vector<size_t> sizes = frame_sizes(seconds, mbps);
  const LocalTime start = local_now() + 500ms;
  std::vector<std::vector<Duration>> ends(threads);
  std::vector<UdpSocket> decoders;
  std::vector<std::jthread> writers;
  for (std::vector<Duration>& own : ends) {
    decoders.emplace_back(*Address::parse("127.0.0.1:0"));
    writers.emplace_back(write_frames, start, std::span(sizes), decoders.back().address(),
                         std::ref(own));
  }
  std::array<char, kDatagramBytes> datagram{};
  while (local_now() < start + (seconds * 1s)) {
    sleep_until(local_now() + 5ms);
    for (const UdpSocket& decoder : decoders) {
      while (recv(decoder.descriptor(), datagram.data(), datagram.size(), 0) > 0) {
      }
    }
  }
  writers.clear();
  for (const std::vector<Duration>& own : ends) {
    for (const Duration end : own) fmt::print("{}\n", to_ms(end));
  }
}

}  // namespace
}  // namespace lockstep

int main(int count, char** words) try {
  if (count != 4) throw std::invalid_argument("usage: bare-writers THREADS SECONDS MBPS");
  lockstep::measure(std::stoul(words[1]), std::stoi(words[2]), std::stod(words[3]));
} catch (const std::exception& error) {
  std::puts(error.what());
  return 2;
}
