#include <netinet/udp.h>

#include <algorithm>
#include <array>
#include <vector>

#include "core/egress/rtp_numbering.h"
#include "os/io/multicast.h"
#include "os/io/writer.h"
#include "os/net/segmentation.h"
#include "os/net/socket_address.h"

namespace lockstep::io {
namespace {

/// ffmpeg's default. The kernel's is 1, which stops a group at the first router.
constexpr int kMulticastTtl = 16;
/// So that a flood of ICMP cannot hold up the thread that plays.
constexpr int kMostBounces = 16;

/// Unlike UdpSender, it copies nothing and gives the kernel a whole frame in one call.
class UdpWriter : public OutputWriter {
 public:
  explicit UdpWriter(const StreamUrl& url)
      : to_(resolve_host(url.host, url.port)),
        name_(to_),
        socket_(sending_address(to_, url.interface, url.local_port)),
        datagram_bytes_(url.datagram_bytes),
        header_bytes_(url.transport == Transport::kRtp ? sizeof(RtpHeader) : 0),
        numbering_(url.datagram_bytes) {
    const bool v4 = to_.is_v4();
    const int level = v4 ? IPPROTO_IP : IPPROTO_IPV6;
    socket_.set_option(level, v4 ? IP_MULTICAST_TTL : IPV6_MULTICAST_HOPS,
                       url.ttl.value_or(kMulticastTtl));
    if (url.ttl) socket_.set_option(level, v4 ? IP_TTL : IPV6_UNICAST_HOPS, *url.ttl);
    if (url.tos) socket_.set_option(level, v4 ? IP_TOS : IPV6_TCLASS, *url.tos);
    socket_.set_option(SOL_SOCKET, SO_BROADCAST, 1);
    // Or the kernel reports success for a datagram that the card's queue had no room for.
    socket_.set_option(level, v4 ? IP_RECVERR : IPV6_RECVERR, 1);
    send_through(socket_, to_, url.interface);

    const size_t segment = header_bytes_ + datagram_bytes_;
    if (socket_.set_option(SOL_UDP, UDP_SEGMENT, static_cast<int>(segment))) {
      datagrams_per_message_ = std::min(kMostSegments, kMostSegmentedBytes / segment);
    }
  }

  size_t send(const Piece& piece) override {
    lay_out(piece);
    const size_t datagrams = send_messages() * datagrams_per_message_;
    if (datagrams == 0 && datagrams_per_message_ > 1 && refuses_to_segment(error_)) {
      socket_.set_option(SOL_UDP, UDP_SEGMENT, 0);
      datagrams_per_message_ = 1;
      return send(piece);
    }
    // An error after the first message is met again by the next call.
    if (datagrams == 0 && error_ != EAGAIN && error_ != ENOBUFS) {
      throw std::system_error(error_, std::generic_category(), "cannot send");
    }
    return std::min(piece.size, datagrams * datagram_bytes_);
  }

  /// The kernel does not say when the card's queue has room again.
  [[nodiscard]] int descriptor() const override {
    return error_ == ENOBUFS ? -1 : socket_.descriptor();
  }
  [[nodiscard]] std::string describe() const override { return "sending to " + to_.to_string(); }

 private:
  /// Returns how many went. One call takes 1,024 at most, and stops silently at an error.
  size_t send_messages() {
    error_ = 0;
    size_t done = 0;
    for (int bounces = 0; done < messages_.size() && error_ == 0;) {
      const int sent =
          sendmmsg(socket_.descriptor(), &messages_[done], messages_.size() - done, MSG_DONTWAIT);
      const int error = errno;
      done += std::max(sent, 0);
      if (done == messages_.size()) break;
      // An ICMP answer to some earlier datagram fails the next send, which is worth another try.
      const bool bounced = discard_bounces() || error == ECONNREFUSED;
      if (sent > 0) continue;
      if (!bounced) {
        error_ = error;
      } else if (++bounces > kMostBounces) {
        error_ = EAGAIN;
      }
    }
    return done;
  }

  [[nodiscard]] bool discard_bounces() const {
    std::array<mmsghdr, 64> bounces{};
    return recvmmsg(socket_.descriptor(), bounces.data(), bounces.size(),
                    MSG_ERRQUEUE | MSG_DONTWAIT, nullptr) > 0;
  }

  void lay_out(const Piece& piece) {
    const size_t datagrams = (piece.size + datagram_bytes_ - 1) / datagram_bytes_;
    // Reserved, since the messages point into them.
    headers_.resize(datagrams);
    buffers_.clear();
    buffers_.reserve(2 * datagrams);
    messages_.clear();
    for (size_t i = 0; i < datagrams; ++i) {
      if (i % datagrams_per_message_ == 0) {
        messages_.push_back({.msg_hdr{.msg_name = name_.get(),
                                      .msg_namelen = name_.size(),
                                      .msg_iov = buffers_.data() + buffers_.size()}});
      }
      if (header_bytes_ > 0) {
        headers_[i] = numbering_.header(*piece.frame, piece.offset + (i * datagram_bytes_));
        add_buffer(headers_[i]);
      }
      const ByteView rest = piece.bytes().subspan(i * datagram_bytes_);
      add_buffer(rest.first(std::min(rest.size(), datagram_bytes_)));
    }
  }

  void add_buffer(ByteView bytes) {
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): iovec has no const form.
    buffers_.push_back({const_cast<std::uint8_t*>(bytes.data()), bytes.size()});
    ++messages_.back().msg_hdr.msg_iovlen;
  }

  Address to_;
  SocketAddress name_;
  UdpSocket socket_;
  size_t datagram_bytes_;
  size_t header_bytes_;
  RtpNumbering numbering_;
  size_t datagrams_per_message_ = 1;
  /// The errno that ended the last send, if one did.
  int error_ = 0;
  std::vector<RtpHeader> headers_;
  std::vector<iovec> buffers_;
  std::vector<mmsghdr> messages_;
};

}  // namespace

std::unique_ptr<OutputWriter> open_udp_writer(const StreamUrl& url) {
  return std::make_unique<UdpWriter>(url);
}

}  // namespace lockstep::io
