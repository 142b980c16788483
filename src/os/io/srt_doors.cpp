#include "os/io/srt_doors.h"

#include <algorithm>
#include <mutex>

#include "os/io/srt_tuning.h"
#include "os/net/os_clock.h"
#include "os/net/scheduling.h"

namespace lockstep::io {
namespace {

/// After a restart, all of a hub's receivers call at once.
constexpr int kBacklog = 256;
constexpr Duration kTendEvery = 20ms;
constexpr size_t kMostAddresses = 32;
/// At each address. Every socket costs two of libsrt's threads.
constexpr size_t kMostHubSockets = 8;
constexpr int kMostKnocksAtOnce = 64;

bool takes_only_ipv6(const StreamUrl& url) {
  return srt_tuning_of(url, "ipv6only").value_or(0) == 1;
}

size_t sockets_for(const StreamUrl& url) {
  return url.is_hub_stream ? std::clamp<size_t>(usable_cores(), 1, kMostHubSockets) : 1;
}

/// libsrt keeps a socket for some seconds after it is closed. The next listener on that port must
/// not take it for a stranger's, nor leave it the calls.
class ClosedSockets {
 public:
  void add(const Address& address) {
    const std::lock_guard lock(mutex_);
    closed_at_[address] = local_now();
  }

  std::vector<Address> on(std::uint16_t port) {
    const std::lock_guard lock(mutex_);
    std::erase_if(closed_at_, [](const auto& one) { return one.second + kKeptFor < local_now(); });
    std::vector<Address> addresses;
    for (const auto& [address, time] : closed_at_) {
      if (address.port == port) addresses.push_back(address);
    }
    return addresses;
  }

 private:
  static constexpr Duration kKeptFor = 6s;

  std::mutex mutex_;
  std::map<Address, LocalTime> closed_at_;
};

ClosedSockets closed_sockets;

}  // namespace

SrtDoors::Door::Door(const Place& place, bool shared) : socket(place.own, shared, place.interface) {
  // Only now, so that a port that is taken is still noticed.
  socket.set_option(SOL_SOCKET, SO_REUSEADDR, 1);
}

SrtDoors::SrtDoors(const StreamUrl& url, const Place& place, SrtScreen& screen)
    : url_(url), place_(place), screen_(screen) {
  const std::vector<Address> former = closed_sockets.on(place_.own.port);
  shares_port_ = !former.empty();
  if (!is_every_address(place_.own)) {
    listen_on(place_.own);
    return;
  }
  door_.emplace(place_, std::exchange(shares_port_, true));
  for (const Address& address : former) {
    if (address.is_v4() || !place_.own.is_v4()) open_address(address);
  }
}

SrtDoors::~SrtDoors() {
  for (const auto& [address, listening] : sockets_) {
    closed_sockets.add(address);
    // Or the next ones would be dealt callers together with these, and anew when these have gone.
    listening.peers->socket().set_option(SOL_SOCKET, SO_REUSEPORT, 0);
  }
}

void SrtDoors::listen_on(const Address& address) {
  const std::string failure = "cannot listen on " + address.to_string();
  std::vector<Listening> all;
  while (all.size() < sockets_for(url_)) {
    SrtSocket socket(url_);
    UdpSocket port = all.empty() ? socket.bind({.own = address, .interface = place_.interface},
                                               shares_port_, failure)
                                 : all.front().peers->socket().sending_twin();
    if (!all.empty()) {
      socket.use(port, failure);
      port.ask_for_buffers(kSocketBufferBytes);
    }
    all.push_back({std::make_shared<SrtPeers>(std::move(port)), std::move(socket)});
  }
  // Until now the first got all. From here on a caller's address decides, and nobody is moved.
  if (all.size() > 1)
    all.front().peers->socket().set_option(SOL_SOCKET, SO_DETACH_REUSEPORT_BPF, 0);
  for (const auto& [peers, socket, passed] : all) {
    screen_.guard(socket.id(), peers, failure);
    srt_checked(srt_listen(socket.id(), kBacklog), failure);
    poller_.add(socket.id(), SRT_EPOLL_IN);
  }
  for (Listening& listening : all) sockets_.emplace(address, std::move(listening));
}

void SrtDoors::open_called_addresses(Door& door) {
  for (int knocks = 0; knocks < kMostKnocksAtOnce; ++knocks) {
    const ReceivedDatagram* knock = door.receiver.next();
    if (knock == nullptr) return;
    // A call that came while the door was being opened names no address. A socket on every address
    // would take all later calls, and answer from the wrong one. The caller knocks again.
    const Address called{knock->to.ip, place_.own.port};
    if (!is_every_address(called)) open_address(called);
  }
}

void SrtDoors::open_address(const Address& called) {
  if (sockets_.contains(called) || sockets_.size() >= kMostAddresses * sockets_for(url_) ||
      is_multicast(called) || (called.is_v4() && takes_only_ipv6(url_))) {
    return;
  }
  try {
    listen_on(called);
  } catch (const std::runtime_error& error) {
    trouble_ = error.what();
  }
}

void SrtDoors::wait() const { poller_.wait(kTendEvery); }

std::optional<SrtSocket> SrtDoors::accept() {
  if (door_) open_called_addresses(*door_);
  const SrtCalls wanted = screen_.has_failing_callers() ? SrtCalls::kHalf : SrtCalls::kAll;
  for (auto& [address, listening] : sockets_) {
    auto& [peers, socket, passed] = listening;
    if (std::exchange(passed, wanted) != wanted) filter_handshakes(peers->socket(), wanted);
    peers->tend(local_now());
    sockaddr_storage storage{};
    auto* from = reinterpret_cast<sockaddr*>(&storage);
    int size = sizeof storage;
    const SRTSOCKET accepted = srt_accept(socket.id(), from, &size);
    if (accepted != SRT_INVALID_SOCK) {
      SrtSocket caller(accepted, address_of(*from));
      if (!url_.is_input) caller.keep(peers->hold(local_now(), caller.peer()));
      return caller;
    }
    if (srt_getsockstate(socket.id()) != SRTS_LISTENING)
      srt_checked(accepted, "cannot take callers");
  }
  return std::nullopt;
}

}  // namespace lockstep::io
