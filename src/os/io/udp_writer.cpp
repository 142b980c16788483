#include <netinet/udp.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <optional>
#include <vector>

#include "os/io/fec_sender.h"
#include "os/io/frame_finisher.h"
#include "os/io/offload_check.h"
#include "os/io/writer.h"
#include "os/net/segmentation.h"
#include "os/net/socket_address.h"

namespace lockstep::io {
namespace {

/// So that a flood of ICMP cannot hold up the thread that plays.
constexpr int kMostBounces = 16;

/// Unlike UdpSender, it copies no frame, and gives the kernel a whole frame in one call.
class UdpWriter : public OutputWriter {
 public:
  UdpWriter(const StreamUrl& url, const Place& place)
      : to_(place.address),
        name_(to_),
        socket_(open_socket(url, place)),
        datagram_bytes_(url.datagram_bytes),
        header_bytes_(url.transport == Transport::kRtp ? sizeof(RtpHeader) : 0),
        offload_(url.offload) {
    // Or the kernel reports success for a datagram that the card's queue had no room for.
    socket_.set_option(to_.is_v4() ? IPPROTO_IP : IPPROTO_IPV6,
                       to_.is_v4() ? IP_RECVERR : IPV6_RECVERR, 1);
    const auto segment = static_cast<std::uint16_t>(header_bytes_ + datagram_bytes_);
    auto* control = reinterpret_cast<cmsghdr*>(segmenting_.data());
    *control = {
        .cmsg_len = CMSG_LEN(sizeof segment), .cmsg_level = SOL_UDP, .cmsg_type = UDP_SEGMENT};
    std::memcpy(CMSG_DATA(control), &segment, sizeof segment);
    if (!offload_ && !url.paced) check_.emplace(place);
    if (url.fec) fec_.emplace(url, place, socket_);
  }

  /// Throws if the host refuses, and the writer then works without.
  void start_finisher() { finisher_.emplace(socket_.descriptor()); }

  size_t send(const Piece& piece) override {
    const size_t taken = send_all(piece);
    if (fec_) fec_->add(piece, taken);
    if (taken < piece.bytes.size()) return taken;
    if (finisher_) finisher_->watch(nullptr);
    // While the caller still holds it. Freeing it just before a later frame could make that late.
    layout_->frame = last_layout_->frame = nullptr;
    return taken;
  }

  [[nodiscard]] bool uses_offload() const override {
    return offload_.value_or(check_ && check_->is_safe());
  }
  void tend() override {
    if (check_) check_->review();
  }

  int take_refusal() override { return std::exchange(refusal_, 0); }

  /// The kernel does not say when the card's queue has room again.
  [[nodiscard]] int descriptor() const override {
    return error_ == ENOBUFS ? -1 : socket_.descriptor();
  }
  [[nodiscard]] std::string describe() const override { return "sending to " + to_.to_string(); }

 private:
  /// A piece as the kernel takes it, with all that the messages point into.
  struct Layout {
    FramePtr frame;
    std::vector<RtpHeader> headers;
    std::vector<iovec> buffers;
    std::vector<mmsghdr> messages;
    Batch batch;

    void add_buffer(ByteView bytes) {
      // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): iovec has no const form.
      buffers.push_back({const_cast<std::uint8_t*>(bytes.data()), bytes.size()});
      ++messages.back().msg_hdr.msg_iovlen;
    }
  };

  size_t send_all(const Piece& piece) {
    size_t taken = 0;
    if (uses_offload()) {
      const size_t run =
          std::min(kMostSegments, kMostSegmentedBytes / (header_bytes_ + datagram_bytes_));
      lay_out(piece, run);
      taken = std::min(piece.bytes.size(), send_messages(0) * run * datagram_bytes_);
      if (!is_refused()) return taken;
    }
    // Whatever refused a run may take its datagrams, and may take the next frame's runs again.
    lay_out(piece.after(taken, datagram_bytes_), 1);
    size_t done = send_messages(0);
    while (is_refused()) {
      refusal_ = error_;
      done = send_messages(done + 1);
    }
    return std::min(piece.bytes.size(), taken + (done * datagram_bytes_));
  }

  [[nodiscard]] bool is_refused() const {
    return error_ != 0 && error_ != EAGAIN && error_ != ENOBUFS;
  }

  /// Sends those after the first `done`, up to an error, and returns how many are done then. One
  /// call takes 1,024 at most, and stops silently at an error.
  size_t send_messages(size_t done) {
    std::vector<mmsghdr>& messages = layout_->messages;
    error_ = 0;
    for (int bounces = 0; done < messages.size() && error_ == 0;) {
      const int sent =
          sendmmsg(socket_.descriptor(), &messages[done], messages.size() - done, MSG_DONTWAIT);
      const int error = errno;
      done += std::max(sent, 0);
      if (done == messages.size()) break;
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

  void lay_out(const Piece& piece, size_t run) {
    const size_t datagrams = (piece.bytes.size() + datagram_bytes_ - 1) / datagram_bytes_;
    std::swap(layout_, last_layout_);
    auto& [frame, headers, buffers, messages, batch] = *layout_;
    frame = piece.frame;
    headers.assign(piece.headers.begin(), piece.headers.end());
    // Reserved, since the messages point into them.
    buffers.clear();
    buffers.reserve(2 * datagrams);
    messages.clear();
    for (size_t i = 0; i < datagrams; ++i) {
      if (i % run == 0) {
        messages.push_back({.msg_hdr{.msg_name = name_.get(),
                                     .msg_namelen = name_.size(),
                                     .msg_iov = buffers.data() + buffers.size(),
                                     .msg_control = segmenting_.data(),
                                     .msg_controllen = run > 1 ? segmenting_.size() : 0}});
      }
      if (header_bytes_ > 0) layout_->add_buffer(headers[i]);
      const ByteView rest = piece.bytes.subspan(i * datagram_bytes_);
      layout_->add_buffer(rest.first(std::min(rest.size(), datagram_bytes_)));
    }
    batch = {messages.data(), messages.size(), frame && piece.bytes.size() < frame->bytes.size()};
    if (finisher_) finisher_->watch(&batch);
  }

  Address to_;
  SocketAddress name_;
  UdpSocket socket_;
  size_t datagram_bytes_;
  size_t header_bytes_;
  /// What the URL says. Where it is silent, the check decides.
  std::optional<bool> offload_;
  std::optional<OffloadCheck> check_;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(std::uint16_t))> segmenting_{};
  int refusal_ = 0;
  /// The errno that ended the last send, if one did.
  int error_ = 0;
  /// The finisher may need the last until the next is complete.
  std::unique_ptr<Layout> layout_ = std::make_unique<Layout>();
  std::unique_ptr<Layout> last_layout_ = std::make_unique<Layout>();
  std::optional<FecSender> fec_;
  /// Last, so that it ends before the rest goes.
  std::optional<FrameFinisher> finisher_;
};

}  // namespace

std::unique_ptr<OutputWriter> open_udp_writer(const StreamUrl& url, Worker& worker) {
  auto writer = std::make_unique<UdpWriter>(url, worker.locate(url));
  try {
    if (!url.paced) writer->start_finisher();
  } catch (const std::system_error& error) {
    worker.warn(std::string(error.what()) + ", so a kill could leave part of a frame");
  }
  return writer;
}

}  // namespace lockstep::io
