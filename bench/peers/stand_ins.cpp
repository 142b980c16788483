#include "bench/peers/stand_ins.h"

#include <fmt/format.h>

#include <algorithm>

namespace lockstep::lab {
namespace {

struct Peer {
  std::string_view name;
  bool is_srt;
  std::string_view settings;
};

/// The defaults, and the best that a search by trial found for `one-path`.
constexpr std::array kPeers{
    Peer{"srt", true, ""},
    Peer{"srt-fec-10x5", true,
         "&retransmitalgo=0&packetfilter=fec,cols:10,rows:5,layout:staircase,arq:always"},
    Peer{"srt-fec-4x4", true,
         "&retransmitalgo=0&packetfilter=fec,cols:4,rows:4,layout:staircase,arq:always"},
    Peer{"rist", false, ""},
    Peer{"rist-tuned", false, "&rtt-min=63&rtt-max=63&congestion-control=0"},
};

constexpr NodeIndex kSender = 0;
constexpr NodeIndex kReceiver = 1;

Command srt_command(const std::string& settings, const std::vector<Placement>& places,
                    NodeIndex node) {
  const std::string listen = places[node].listen.to_string();
  const std::string feed = "udp://" + places[node].feed.to_string();
  if (node == kSender) {
    return {.words = {"srt-live-transmit", "-q", "-chunk:1316", feed + "?rcvbuf=4000000",
                      fmt::format("srt://{}?mode=listener&{}", listen, settings)}};
  }
  const HostPort own = *HostPort::parse(listen);
  return {.words = {"srt-live-transmit", "-q",
                    fmt::format("srt://{}?mode=caller&adapter={}&port={}&{}",
                                places[kSender].known_as.to_string(), own.host, own.port, settings),
                    feed}};
}

Command rist_command(const std::string& settings, const std::vector<Placement>& places,
                     NodeIndex node) {
  const std::string feed = places[node].feed.to_string();
  if (node == kSender) {
    return {
        .words = {"ristsender", "-v", "3", "-i", "udp://@" + feed, "-o",
                  fmt::format("rist://{}?{}", places[kReceiver].known_as.to_string(), settings)}};
  }
  return {.words = {"ristreceiver", "-v", "3", "-i",
                    fmt::format("rist://@{}?{}", places[node].listen.to_string(), settings), "-o",
                    "udp://" + feed}};
}

}  // namespace

std::vector<std::string> peer_names() {
  std::vector<std::string> names;
  names.reserve(kPeers.size());
  for (const Peer& peer : kPeers) names.emplace_back(peer.name);
  return names;
}

RigOptions peer_in_place(const World& world, const std::string& name) {
  if (world.size() != 2) throw std::runtime_error("the peers need one source, one edge, no relay");
  const auto* peer = std::ranges::find(kPeers, name, &Peer::name);
  if (peer == kPeers.end()) throw std::runtime_error("no peer is named " + name);
  const Duration buffer = world.scenario().latency - world.path({kSender}, {kReceiver}).delay;
  const std::string settings = fmt::format("{}={:.0f}{}", peer->is_srt ? "latency" : "buffer",
                                           to_ms(buffer), peer->settings);
  RigOptions options;
  options.stand_in = std::bind_front(peer->is_srt ? srt_command : rist_command, settings);
  if (!peer->is_srt) options.unbound = kSender;
  return options;
}

}  // namespace lockstep::lab
