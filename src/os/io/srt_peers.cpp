#include "os/io/srt_peers.h"

#include <linux/net_tstamp.h>

#include <algorithm>
#include <mutex>
#include <set>

#include "core/base/codec.h"
#include "os/net/inheriting_mutex.h"
#include "os/net/socket_address.h"

namespace lockstep::io {
namespace {

/// A connection that lives sends something every second.
constexpr Duration kLongestQuiet = 5s;
constexpr Duration kHangUpEvery = 100ms;
constexpr int kHangUps = 10;
constexpr size_t kMostConnections = 1024;
constexpr size_t kMostCalled = 64;
/// About as many as the socket's buffer holds.
constexpr int kMostCopiesAtOnce = 8192;
constexpr Duration kTendEvery = 10ms;
constexpr Duration kAnswerTakes = 200ms;

constexpr size_t kUdpHeaderBytes = 8;
constexpr size_t kSrtHeaderBytes = 16;
constexpr size_t kPeerIdAt = 12;
// The first two bytes of SRT's control packets.
constexpr std::uint16_t kHandshake = 0x8000;
constexpr std::uint16_t kShutdown = 0x8005;

struct HangUps {
  int times = 0;
  LocalTime next_at = kLongAgo;
};

/// Ports are the program's, and a reload hands them from one input to another.
struct Book {
  InheritingMutex mutex;
  std::set<SrtConnection> present;
  /// Of the last run, until a socket has their address.
  std::map<SrtConnection, HangUps> former;
  std::vector<SrtConnection> stored;
};

Book book;

std::uint16_t number_at(ByteView bytes, size_t at) {
  return static_cast<std::uint16_t>((bytes[at] << 8U) | bytes[at + 1]);
}

struct Sent {
  SrtConnection connection;
  std::uint16_t type = 0;
};

/// A copy begins with the link's own header, of any length. So the UDP header is known by its port
/// and length, and by the two addresses that stand before it in both versions of IP.
std::optional<Sent> read_copy(ByteView copy, const Address& own,
                              const std::optional<Address>& called) {
  // A caller's own address may be left to the route.
  const Address known = called.value_or(own);
  const ByteView known_ip = ByteView(known.ip).last(known.is_v4() ? 4 : known.ip.size());
  const size_t ip_bytes = known_ip.size();
  for (size_t udp = 2 * ip_bytes; udp + kUdpHeaderBytes + kSrtHeaderBytes <= copy.size(); ++udp) {
    const ByteView ips = copy.subspan(udp - (2 * ip_bytes), 2 * ip_bytes);
    if (number_at(copy, udp) != own.port || number_at(copy, udp + 4) != copy.size() - udp ||
        !std::ranges::equal(called ? ips.last(ip_bytes) : ips.first(ip_bytes), known_ip)) {
      continue;
    }
    const ByteView srt = copy.subspan(udp + kUdpHeaderBytes, kSrtHeaderBytes);
    SrtConnection connection{.own = own, .peer = {known.ip, number_at(copy, udp + 2)}};
    std::ranges::copy_backward(ips.last(ip_bytes), connection.peer.ip.end());
    std::ranges::copy(srt.subspan(kPeerIdAt), connection.peer_id.begin());
    return Sent{connection, number_at(srt, 0)};
  }
  return std::nullopt;
}

void send_shutdown(const UdpSocket& socket, const SrtConnection& connection) {
  // libsrt pads it with four bytes.
  std::array<std::uint8_t, kSrtHeaderBytes + 4> packet{kShutdown >> 8U, kShutdown & 0xffU};
  std::ranges::copy(connection.peer_id, packet.begin() + kPeerIdAt);
  const SocketAddress peer(connection.peer, socket.family());
  sendto(socket.descriptor(), packet.data(), packet.size(), MSG_DONTWAIT, peer.get(), peer.size());
}

/// Ends the last run's calls to that listener, each from the port that it had. The count is kept in
/// the book, since a call that is refused does not last for all the hang-ups.
void hang_up_former_calls(LocalTime now, const Address& listener) {
  std::vector<SrtConnection> calls;
  {
    const std::lock_guard lock(book.mutex);
    for (auto& [call, hang_ups] : book.former) {
      if (call.peer != listener || hang_ups.times == kHangUps || now < hang_ups.next_at) continue;
      hang_ups = {hang_ups.times + 1, now + kHangUpEvery};
      calls.push_back(call);
    }
  }
  for (const SrtConnection& call : calls) {
    try {
      send_shutdown(UdpSocket(call.own), call);
    } catch (const std::runtime_error&) {
      // Another has the port now, so the listener waits as it would anyway.
      continue;
    }
  }
}

}  // namespace

SrtPeers::SrtPeers(UdpSocket socket, std::optional<Address> called) : socket_(std::move(socket)) {
  if (called) called_.insert(*called);
  make_copies(true);
}

std::shared_ptr<SrtPeers> SrtPeers::of_shared_port(const Address& own, const Address& called) {
  static InheritingMutex ports_mutex;
  static std::map<Address, std::weak_ptr<SrtPeers>> ports;
  const std::lock_guard ports_lock(ports_mutex);
  std::erase_if(ports, [](const auto& port) { return port.second.expired(); });
  std::shared_ptr<SrtPeers> peers = ports[own].lock();
  if (!peers) {
    std::optional<UdpSocket> socket = UdpSocket::bound_to(own);
    if (!socket) return nullptr;
    ports[own] = peers = std::make_shared<SrtPeers>(*std::move(socket));
  }
  peers->note_call(called);
  return peers;
}

void SrtPeers::note_call(const Address& called) {
  const std::lock_guard own_lock(mutex_);
  if (called_.size() == kMostCalled && !called_.contains(called)) called_.erase(called_.begin());
  called_.insert(called);
}

void SrtPeers::end_call(LocalTime now, const Address& called) {
  const std::lock_guard own_lock(mutex_);
  read_copies(now);
  forget(called);
  called_.erase(called);
}

void SrtPeers::forget(const Address& peer) {
  const auto is_there = [&](const auto& one) { return one.first.peer == peer; };
  std::erase_if(former_, is_there);
  std::erase_if(present_, is_there);
  const std::lock_guard lock(book.mutex);
  std::erase_if(book.present,
                [&](const SrtConnection& one) { return one.own == own_ && one.peer == peer; });
}

void SrtPeers::expect(LocalTime now, const Address& caller) {
  const std::lock_guard own_lock(mutex_);
  if (expected_.size() == kMostConnections) return;
  expected_[caller] = {now + kAnswerTakes};
  make_copies(true);
}

SrtPeers::~SrtPeers() {
  // libsrt keeps the socket for some seconds.
  make_copies(false);
  const std::lock_guard lock(book.mutex);
  for (const auto& [connection, sent] : present_) book.present.erase(connection);
}

void SrtPeers::read_copies(LocalTime now) {
  std::array<std::uint8_t, 2048> copy{};
  for (int copies = 0; copies < kMostCopiesAtOnce; ++copies) {
    const ssize_t size = recv(socket_.descriptor(), copy.data(), copy.size(), MSG_ERRQUEUE);
    if (size < 0) break;
    note_sent(now, ByteView(copy).first(size));
  }
}

void SrtPeers::tend_if_due(LocalTime now) {
  if (now < tended_at_.load() + kTendEvery) return;
  tended_at_ = now;
  tend(now);
}

void SrtPeers::tend(LocalTime now) {
  const std::lock_guard own_lock(mutex_);
  read_copies(now);
  follow_receivers(now);
  {
    const std::lock_guard lock(book.mutex);
    for (const auto& [connection, sent] : present_) {
      if (now - sent < kLongestQuiet) {
        book.present.insert(connection);
      } else {
        book.present.erase(connection);
      }
    }
    for (const auto& [connection, hang_ups] : book.former) {
      if (connection.own == own_) former_.emplace(connection, hang_ups.times);
    }
    std::erase_if(book.former, [this](const auto& one) { return one.first.own == own_; });
  }
  std::erase_if(present_, [now](const auto& one) { return now - one.second >= kLongestQuiet; });
  hang_up_on_former(now);
  for (const Address& called : called_) hang_up_former_calls(now, called);
}

SrtPeers::Hold SrtPeers::hold(LocalTime now, const Address& receiver) {
  const std::lock_guard own_lock(mutex_);
  // Whatever was at that address has gone, and a hang-up might now hit the new connection.
  forget(receiver);
  Hold hold = std::make_shared<const Address>(receiver);
  receivers_.insert_or_assign(receiver, Receiver{hold, now + kLongestQuiet});
  if (expected_.contains(receiver)) read_copies(now);
  if (const auto answered = expected_.extract(receiver); answered && answered.mapped().connection)
    present_[*answered.mapped().connection] = now;
  follow_receivers(now);
  return hold;
}

void SrtPeers::make_copies(bool wanted) {
  if (std::exchange(makes_copies_, wanted) == wanted) return;
  socket_.set_option(SOL_SOCKET, SO_TIMESTAMPING, wanted ? SOF_TIMESTAMPING_TX_SCHED : 0);
}

void SrtPeers::follow_receivers(LocalTime now) {
  std::erase_if(receivers_, [](const auto& one) { return one.second.hold.expired(); });
  for (auto& [connection, sent] : present_) {
    const auto receiver = receivers_.find(connection.peer);
    if (receiver == receivers_.end()) continue;
    sent = now;
    receiver->second.sought_until = kLongAgo;
  }
  const auto is_sought = [now](const auto& one) { return now < one.second.sought_until; };
  std::erase_if(expected_, [now](const auto& one) { return one.second.until < now; });
  const auto is_unanswered = [](const auto& one) { return !one.second.connection; };
  make_copies(receivers_.empty() || std::ranges::any_of(receivers_, is_sought) ||
              std::ranges::any_of(expected_, is_unanswered));
}

void SrtPeers::note_sent(LocalTime now, ByteView packet) {
  std::optional<Sent> sent = called_.empty() ? read_copy(packet, own_, {}) : std::nullopt;
  for (auto called = called_.begin(); !sent && called != called_.end(); ++called) {
    sent = read_copy(packet, own_, *called);
  }
  if (!sent || sent->type == kShutdown) return;
  former_.erase(sent->connection);
  // Any stranger is answered a handshake, and must not fill the list or keep the disk busy.
  if (sent->type == kHandshake) {
    const auto expected = expected_.find(sent->connection.peer);
    if (expected != expected_.end()) expected->second.connection = sent->connection;
    return;
  }
  if (present_.size() < kMostConnections || present_.contains(sent->connection)) {
    present_[sent->connection] = now;
  }
}

void SrtPeers::hang_up_on_former(LocalTime now) {
  // A device may use one port and id for all its calls, and be back already.
  std::erase_if(former_, [this](const auto& one) {
    return one.second == kHangUps || present_.contains(one.first);
  });
  if (former_.empty() || now < hang_up_at_) return;
  hang_up_at_ = now + kHangUpEvery;
  for (auto& [connection, times] : former_) {
    send_shutdown(socket_, connection);
    ++times;
  }
}

void restore_srt_peers(ByteView saved) {
  const std::lock_guard lock(book.mutex);
  book.former.clear();
  for (const SrtConnection& connection :
       decode<std::vector<SrtConnection>>(saved).value_or(std::vector<SrtConnection>{})) {
    book.former.try_emplace(connection);
  }
  // They stay on the disk until someone connects, in case this run is killed before it hangs up.
  book.stored.clear();
}

std::optional<Bytes> take_unsaved_srt_peers() {
  const std::lock_guard lock(book.mutex);
  if (std::ranges::equal(book.present, book.stored)) return std::nullopt;
  book.stored.assign(book.present.begin(), book.present.end());
  return encode(book.stored);
}

}  // namespace lockstep::io
