#include "app/upgrade/channel.h"

#include <poll.h>
#include <sys/socket.h>

#include "os/net/os_clock.h"

namespace lockstep {

UpgradeChannel::UpgradeChannel(FileDescriptor socket) : socket_(std::move(socket)) {
  // For the rest of a message, if the other program hangs in the middle of it.
  const timeval patience{.tv_sec = 5};
  setsockopt(socket_.get(), SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
  setsockopt(socket_.get(), SOL_SOCKET, SO_SNDTIMEO, &patience, sizeof patience);
}

void UpgradeChannel::send(const UpgradeMessage& message) const {
  const Bytes body = encode_body(message);
  Bytes whole = encode(static_cast<std::uint32_t>(body.size()));
  whole.insert(whole.end(), body.begin(), body.end());
  ::send(socket_.get(), whole.data(), whole.size(), MSG_NOSIGNAL);
}

std::optional<UpgradeMessage> UpgradeChannel::receive(Duration patience) {
  pollfd watched{.fd = is_closed_ ? -1 : socket_.get(), .events = POLLIN};
  const timespec timeout = to_timespec(patience);
  if (ppoll(&watched, 1, &timeout, nullptr) <= 0) return std::nullopt;
  const auto take = [this](size_t size) {
    Bytes bytes(size);
    is_closed_ =
        is_closed_ || recv(socket_.get(), bytes.data(), size, MSG_WAITALL) != std::ssize(bytes);
    return bytes;
  };
  const Bytes body = take(decode<std::uint32_t>(take(sizeof(std::uint32_t))).value_or(0));
  return is_closed_ ? std::nullopt : decode_body<UpgradeMessage>(body);
}

}  // namespace lockstep
