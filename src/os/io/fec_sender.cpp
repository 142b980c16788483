#include "os/io/fec_sender.h"

#include <poll.h>

#include <algorithm>
#include <mutex>

#include "os/net/scheduling.h"

namespace lockstep::io {
namespace {

/// Beyond this the thread is starved, and frames go without FEC.
constexpr size_t kMostQueuedBytes = 2 * kMaxFrameBytes;
/// Up to 80 Mbps this is less than a row takes, within which the standard wants its FEC.
constexpr Duration kWakeAtMostEvery = 500us;

/// The kernel gives a port's ICMP errors to the socket that was bound last. So a decoder that does
/// not listen for FEC fails no send of the media.
UdpSocket open_beside(const StreamUrl& url, Place place, const UdpSocket& media) {
  place.own = media.address();
  media.set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  UdpSocket socket = open_socket(url, place, /*shared=*/true);
  media.set_option(SOL_SOCKET, SO_REUSEADDR, url.shares_port == true ? 1 : 0);
  return socket;
}

}  // namespace

FecSender::FecSender(const StreamUrl& url, const Place& place, const UdpSocket& media)
    : to_(place.address),
      datagram_bytes_(url.datagram_bytes),
      offload_(url.offload.value_or(false)),
      socket_(open_beside(url, place, media)),
      encoder_(url.fec.value()) {}

FecSender::~FecSender() {
  stopping_ = true;
  doorbell_.ring();
  thread_.join();
}

void FecSender::add(const Piece& piece, size_t bytes) {
  if (bytes == 0 || !piece.first_number) return;
  const auto headers = piece.headers.first((bytes + datagram_bytes_ - 1) / datagram_bytes_);
  Sent sent{.first = *piece.first_number,
            .headers{headers.begin(), headers.end()},
            .frame = piece.frame,
            .part = piece.bytes.first(bytes)};
  if (!sent.frame) sent.copy.assign(sent.part.begin(), sent.part.end());
  {
    const std::lock_guard lock(mutex_);
    if (queued_bytes_ + bytes > kMostQueuedBytes) return;
    queued_bytes_ += bytes;
    queue_.push_back(std::move(sent));
  }
  // A paced output comes here for each datagram, and waking the thread costs more than the FEC.
  is_fec_due_ |= piece.frame || encoder_.has_fec_after(*piece.first_number, headers.front());
  if (!is_fec_due_ || (!piece.frame && std::chrono::abs(piece.due - rung_at_) < kWakeAtMostEvery))
    return;
  is_fec_due_ = false;
  rung_at_ = piece.due;
  doorbell_.ring();
}

void FecSender::run() {
  pthread_setname_np(pthread_self(), "fec");
  raise_priority(Priority::kFec);
  std::vector<Sent> taken;
  for (bool is_last = false; !is_last; taken.clear()) {
    pollfd rung{.fd = doorbell_.fd(), .events = POLLIN};
    poll(&rung, 1, -1);
    doorbell_.clear();
    is_last = stopping_;
    {
      const std::lock_guard lock(mutex_);
      taken.swap(queue_);
      queued_bytes_ = 0;
    }
    for (const Sent& sent : taken) protect(sent);
    send(due_.rows, fec::kRowPortOffset);
    send(due_.columns, fec::kColumnPortOffset);
    sender_.flush();
  }
}

void FecSender::protect(const Sent& sent) {
  ByteView rest = sent.frame ? sent.part : sent.copy;
  DatagramNumber number = sent.first;
  for (const RtpHeader& header : sent.headers) {
    const ByteView payload = rest.first(std::min(rest.size(), datagram_bytes_));
    encoder_.add(number++, header, payload, due_);
    rest = rest.subspan(payload.size());
  }
}

void FecSender::send(std::vector<Bytes>& datagrams, std::uint16_t port_offset) {
  Address to = to_;
  to.port += port_offset;
  for (const Bytes& datagram : datagrams) {
    std::ranges::copy(datagram, sender_.add(to, datagram.size()).begin());
    if (!offload_) sender_.end_run();
  }
  datagrams.clear();
}

}  // namespace lockstep::io
