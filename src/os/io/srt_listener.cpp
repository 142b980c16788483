#include "os/io/srt_listener.h"

#include <fmt/format.h>
#include <srt/access_control.h>

#include "os/io/srt_tuning.h"

namespace lockstep::io {
namespace {

constexpr int kBacklog = 16;
/// Each costs two of libsrt's threads.
constexpr size_t kMostAddresses = 32;
constexpr int kMostKnocksAtOnce = 64;

bool takes_only_ipv6(const StreamUrl& url) {
  return srt_tuning_of(url, "ipv6only").value_or(0) == 1;
}

std::string explain_own_refusal(int reason) {
  if (reason == SRT_REJX_FORBIDDEN) return "its stream id does not match";
  if (reason == SRT_REJ_BADSECRET) return "its passphrase does not match";
  if (reason == SRT_REJ_UNSECURE) return "its passphrase does not match, as only one side has one";
  return reason == SRT_REJ_FILTER ? explain_srt_refusal(reason) : srt_rejectreason_str(reason);
}

}  // namespace

SrtListener::Door::Door(const Place& place) : socket(place.own, false, place.interface) {
  // Only now, so that a port that is taken is still noticed.
  socket.set_option(SOL_SOCKET, SO_REUSEADDR, 1);
}

SrtListener::SrtListener(const StreamUrl& url, Worker& worker)
    : url_(url), worker_(worker), place_(worker.locate(url)) {
  if (is_every_address(place_.own)) {
    door_.emplace(place_);
  } else {
    listen_on(place_.own);
  }
}

void SrtListener::listen_on(const Address& address) {
  const std::string failure = "cannot listen on " + address.to_string();
  SrtSocket socket(url_);
  socket.bind({.own = address, .interface = place_.interface}, door_.has_value(), failure);
  screen_.guard(socket.id(), failure);
  srt_checked(srt_listen(socket.id(), kBacklog), failure);
  sockets_.emplace(address, std::move(socket));
}

void SrtListener::open_called_addresses(Door& door) {
  for (int knocks = 0; knocks < kMostKnocksAtOnce; ++knocks) {
    const ReceivedDatagram* knock = door.receiver.next();
    if (knock == nullptr) return;
    const Address called{knock->to.ip, place_.own.port};
    if (sockets_.contains(called) || sockets_.size() == kMostAddresses || is_multicast(called) ||
        (called.is_v4() && takes_only_ipv6(url_))) {
      continue;
    }
    try {
      listen_on(called);
    } catch (const std::runtime_error& error) {
      // Those who are connected at other addresses play on.
      worker_.warn(error.what());
    }
  }
}

std::optional<SrtSocket> SrtListener::accept() {
  worker_.leave_if_moved();
  if (door_) open_called_addresses(*door_);
  warn_of_refusal();
  for (const auto& [address, socket] : sockets_) {
    sockaddr_storage storage{};
    auto* from = reinterpret_cast<sockaddr*>(&storage);
    int size = sizeof storage;
    const SRTSOCKET accepted = srt_accept(socket.id(), from, &size);
    if (accepted != SRT_INVALID_SOCK) return SrtSocket(accepted, address_of(*from));
    if (srt_getsockstate(socket.id()) != SRTS_LISTENING)
      srt_checked(accepted, "cannot take callers");
  }
  return std::nullopt;
}

void SrtListener::warn_of_refusal() {
  const std::optional<SrtScreen::Refusal> refusal = screen_.take_refusal();
  if (!refusal) return;
  worker_.warn(fmt::format("refused {}: {}", refusal->from.to_string(),
                           explain_own_refusal(refusal->reason)));
}

}  // namespace lockstep::io
