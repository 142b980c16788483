#include "os/io/fec_receiver.h"

#include <fmt/format.h>

#include "os/net/inheritance.h"

namespace lockstep::io {
namespace {

/// So that a flood cannot keep the media waiting.
constexpr int kMostReadAtOnce = 4096;
/// A paced feed wakes the reader for each datagram, and a look at each port costs as much again.
constexpr Duration kReadEvery = 5ms;
constexpr Duration kReportEvery = 500ms;
constexpr Duration kCountEvery = 1min;

}  // namespace

FecReceiver::FecReceiver(const StreamUrl& url, const Place& place, Worker& worker,
                         ChunkHandler deliver)
    : place_(place),
      stated_delay_(url.latency),
      worker_(worker),
      decoder_(url.fec_delay, [this, deliver = std::move(deliver)](Chunk chunk) {
        if (decoder_.hears_fec(chunk.arrived)) {
          unprotected_since_ = kNever;
        } else if (unprotected_since_ == kNever) {
          unprotected_since_ = chunk.arrived;
        }
        delivered_at_ = chunk.arrived;
        deliver(std::move(chunk));
      }) {
  for (const std::uint16_t offset : {fec::kRowPortOffset, fec::kColumnPortOffset}) {
    if (offset > url.fec->last_port_offset()) continue;
    Place for_fec = place;
    for_fec.own.port += offset;
    decoder_.recall_delay(ports_.emplace_back(url, for_fec).history.delay());
  }
}

void FecReceiver::replay_until(LocalTime time) {
  for (Port& port : ports_) {
    while (const auto past = port.history.next(time)) add_fec(*past);
  }
}

void FecReceiver::add_fec(const ReceivedDatagram& datagram) {
  if (!datagram.bytes.empty() && (!place_.sender || datagram.from.ip == place_.sender->ip))
    decoder_.add_fec(datagram.arrived, datagram.from, datagram.bytes);
}

void FecReceiver::read_fec() {
  if (is_history_wanted()) remember_delay(ports_.front().socket, decoder_.delay());
  for (Port& port : ports_) {
    for (int count = 0; count < kMostReadAtOnce; ++count) {
      const ReceivedDatagram* datagram = port.receiver.next();
      if (datagram == nullptr) break;
      if (is_history_wanted()) remember(port.socket, *datagram);
      add_fec(*datagram);
    }
  }
}

void FecReceiver::advance(LocalTime now) {
  // No loss is given up while its FEC waits in a socket.
  if (now >= next_read_ || decoder_.gives_up_by(now)) {
    next_read_ = now + kReadEvery;
    read_fec();
  }
  decoder_.advance(now);
  worker_.set_learned_delay(decoder_.delay() - stated_delay_);
  if (now >= next_report_) report(now);
}

void FecReceiver::report(LocalTime now) {
  next_report_ = now + kReportEvery;
  const bool lacks_fec = unprotected_since_ < delivered_at_ - fec::Decoder::kFecGoneAfter;
  if (!std::exchange(lacks_fec_, lacks_fec) && lacks_fec) {
    worker_.warn(fmt::format("the feed comes, but no FEC comes to port {}",
                             place_.own.port + fec::kColumnPortOffset));
  }
  if (decoder_.repaired() > counted_ && now >= next_count_) {
    next_count_ = now + kCountEvery;
    counted_ = decoder_.repaired();
    worker_.warn(fmt::format("its FEC has repaired {} lost datagrams so far", counted_));
  }
  if (const auto warning = decoder_.take_warning()) worker_.warn(*warning);
}

std::string FecReceiver::describe() const {
  const Duration delay = decoder_.wanted_delay();
  return delay > 0s ? fmt::format(", with a delay of {} ms for its FEC", delay / 1ms) : "";
}

}  // namespace lockstep::io
