#include "os/io/datagram_history.h"

#include "core/base/codec.h"
#include "os/net/inheritance.h"

namespace lockstep::io {
namespace {

/// Comes before each datagram's bytes. Later releases must read it. One that is from nobody has no
/// bytes, and notes a delay in `doubt`.
struct PastDatagram {
  Address from;
  LocalTime arrived;
  Duration doubt{};
  std::uint32_t drops = 0;
  std::uint32_t size = 0;

  static auto fields(auto& self) {
    return std::tie(self.from, self.arrived, self.doubt, self.drops, self.size);
  }
};

}  // namespace

void remember(const UdpSocket& socket, const ReceivedDatagram& datagram) {
  // A record without bytes stands for a delay.
  if (datagram.bytes.empty()) return;
  Bytes record =
      encode(PastDatagram{datagram.from, datagram.arrived, datagram.doubt, datagram.drops,
                          static_cast<std::uint32_t>(datagram.bytes.size())});
  record.insert(record.end(), datagram.bytes.begin(), datagram.bytes.end());
  add_to_history(socket.descriptor(), record);
}

void remember_delay(const UdpSocket& socket, Duration delay) {
  add_to_history(socket.descriptor(), encode(PastDatagram{.doubt = delay}));
}

DatagramHistory::DatagramHistory(UdpSocket& socket) : bytes_(read_history(socket.take_history())) {
  for (MutableBytes rest = bytes_; !rest.empty();) {
    Reader reader(rest);
    const auto past = reader.take<PastDatagram>();
    rest = rest.last(reader.rest().size());
    if (!reader.ok() || past.size > rest.size()) return;
    if (past.from == Address{}) {
      delay_ = past.doubt;
    } else {
      datagrams_.push_back({.from = past.from,
                            .arrived = past.arrived,
                            .bytes = rest.first(past.size),
                            .doubt = past.doubt,
                            .drops = past.drops});
    }
    rest = rest.subspan(past.size);
  }
}

std::optional<ReceivedDatagram> DatagramHistory::next(LocalTime by) {
  if (datagrams_.empty()) bytes_ = Bytes();
  if (datagrams_.empty() || datagrams_.front().arrived > by) return std::nullopt;
  const ReceivedDatagram first = datagrams_.front();
  datagrams_.pop_front();
  return first;
}

}  // namespace lockstep::io
