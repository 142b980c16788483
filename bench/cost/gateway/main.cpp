// The least that a relay built on libsrt must do: it calls one sender, and copies each packet to
// every caller of its own. No encryption.
//
// Usage: srt-gateway LISTEN UPSTREAM UPSTREAM_LATENCY_MS DOWNSTREAM_LATENCY_MS

#include <fmt/core.h>

#include <array>
#include <vector>

#include "os/io/srt_socket.h"
#include "os/net/socket_address.h"

namespace lockstep {
namespace {

using io::srt_checked;

/// Room for a second of a 120 Mbps feed; libsrt's defaults hold less.
constexpr int kWindowPackets = 32'768;
constexpr int kBufferBytes = 24 << 20;
constexpr int kPacketsBetweenAccepts = 16;

void set_option(SRTSOCKET socket, SRT_SOCKOPT option, int value) {
  srt_checked(srt_setsockflag(socket, option, &value, sizeof value), "cannot set an option");
}

SRTSOCKET open_socket(const SocketAddress& listen, int latency_ms) {
  const SRTSOCKET socket = srt_create_socket();
  set_option(socket, SRTO_LATENCY, latency_ms);
  set_option(socket, SRTO_FC, kWindowPackets);
  set_option(socket, SRTO_SNDBUF, kBufferBytes);
  set_option(socket, SRTO_RCVBUF, kBufferBytes);
  set_option(socket, SRTO_UDP_RCVBUF, 4 << 20);
  set_option(socket, SRTO_UDP_SNDBUF, 4 << 20);
  srt_checked(srt_bind(socket, listen.get(), static_cast<int>(listen.size())), "cannot bind");
  return socket;
}

void relay(SRTSOCKET upstream, SRTSOCKET listener) {
  std::vector<SRTSOCKET> callers;
  std::array<char, SRT_LIVE_MAX_PLSIZE> packet{};
  for (int count = 0;; ++count) {
    const int size = srt_checked(srt_recvmsg(upstream, packet.data(), packet.size()), "no input");
    for (const SRTSOCKET caller : callers) srt_send(caller, packet.data(), size);
    if (count % kPacketsBetweenAccepts != 0) continue;
    for (SRTSOCKET caller = 0; (caller = srt_accept(listener, nullptr, nullptr)) >= 0;) {
      callers.push_back(caller);
    }
  }
}

void run(const std::vector<std::string>& arguments) {
  const SocketAddress listen(Address::parse(arguments.at(0)).value());
  const SocketAddress sender(Address::parse(arguments.at(1)).value());
  srt_startup();
  srt_setloglevel(LOG_CRIT);

  const SRTSOCKET listener = open_socket(listen, std::stoi(arguments.at(3)));
  set_option(listener, SRTO_RCVSYN, 0);
  set_option(listener, SRTO_SNDSYN, 0);
  srt_checked(srt_listen(listener, 1024), "cannot listen");

  const SRTSOCKET upstream = open_socket(listen, std::stoi(arguments.at(2)));
  srt_checked(srt_connect(upstream, sender.get(), static_cast<int>(sender.size())), "no answer");
  relay(upstream, listener);
}

}  // namespace
}  // namespace lockstep

int main(int argc, char** argv) {
  try {
    lockstep::run({argv + 1, argv + argc});
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    std::_Exit(1);
  }
}
