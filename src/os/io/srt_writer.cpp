// Writes SRT, as a caller or to a listener's receivers. Each packet bears the time at which it was
// due, so a receiver releases it its latency after that, however late it left.

#include <fmt/format.h>

#include <algorithm>
#include <list>
#include <vector>

#include "core/egress/arrears.h"
#include "core/ts/packet.h"
#include "os/io/srt_listener.h"
#include "os/io/srt_tuning.h"
#include "os/io/writer.h"
#include "os/net/os_clock.h"

namespace lockstep::io {
namespace {

constexpr Duration kTimeToRead = 30ms;
/// So that the last frames are seen to have played while the receiver was still there.
constexpr Duration kDismissalSlack = 100ms;
/// A connection that ends so soon after an answer was ended by its receiver. One that fails does so
/// only after a longer silence.
constexpr Duration kJustAnswered = 500ms;
constexpr std::int64_t kPacketsToJudge = 200;
/// libsrt forgets a packet after this or the latency, as if it had been acknowledged.
constexpr Duration kLeastKept = 1s;

class SrtWriter : public OutputWriter {
 public:
  SrtWriter(const StreamUrl& url, Worker& worker, SrtListener* listener)
      : url_(url),
        worker_(worker),
        sent_ahead_by_(url.ahead ? std::optional(url.latency) : std::nullopt),
        listener_(listener) {
    if (listener == nullptr) add(SrtSocket::call(url, worker));
  }

  size_t send(const Piece& piece) override {
    const Duration late = std::max(local_now() - piece.due, Duration{});
    source_time_ = std::max(source_time_, srt_time_now() - (late / 1us));
    const ByteView bytes = piece.bytes;
    const LocalTime now = local_now();
    drop_if([&](Receiver& one) { return !send_to(now, one, bytes); });
    require_connection();
    return bytes.size();
  }

  void tend() override {
    drop_if([](const Receiver& receiver) { return !receiver.socket.connected(); });
    require_connection();
    if (listener_ != nullptr) follow_listener();
    stamp_holds_for_ = kForever;
    for (Receiver& receiver : receivers_) {
      receiver.socket.tend(local_now());
      review(receiver);
    }
    if (std::exchange(has_changed_, false) && !receivers_.empty())
      worker_.report_working(describe());
  }

  [[nodiscard]] LocalTime next_wake() const override {
    LocalTime next = kNever;
    for (const Receiver& receiver : receivers_)
      next = std::min(next, receiver.arrears.next_review(local_now()));
    return next;
  }

  std::vector<Connection> take_connections() override {
    std::vector<Connection> all;
    for (Receiver& one : receivers_) {
      all.push_back({one.socket.id(), one.confirmed_at, played_out_at(one), !one.never_asks,
                     std::exchange(one.given_up, {})});
    }
    return all;
  }

  LastMile take_last_mile() override { return std::exchange(last_mile_, {}); }

  [[nodiscard]] LocalTime played_out_at() const override {
    LocalTime last = kLongAgo;
    for (const Receiver& receiver : receivers_) last = std::max(last, played_out_at(receiver));
    return last;
  }

  [[nodiscard]] Duration stamp_holds_for() const override { return stamp_holds_for_; }

  [[nodiscard]] std::string describe() const override {
    if (receivers_.empty()) return "not connected";
    std::string text;
    for (const Receiver& receiver : receivers_) {
      text +=
          (text.empty() ? "sending to " : ", and to ") + receiver.socket.describe(SRTO_PEERLATENCY);
    }
    return text;
  }

 private:
  /// What the handshake has settled is kept here, since each question to libsrt takes the lock that
  /// all connections share.
  struct Receiver {
    SrtSocket socket;
    Duration latency{};
    size_t message_bytes = 0;
    /// On libsrt's clock.
    std::int64_t connected_at = 0;
    bool never_asks = false;
    Arrears arrears;
    /// The shortest, since no queue on the way there moves the receiver's clock.
    std::optional<Duration> round_trip;
    // Packets, since it was last judged.
    std::int64_t first = 0;
    std::int64_t again = 0;
    LocalTime confirmed_at = kLongAgo;
    /// When each piece was sent that it has given up, until the output has been told.
    std::vector<LocalTime> given_up;
  };

  /// Most receivers throw away what is not yet due when their sender hangs up.
  [[nodiscard]] LocalTime played_out_at(const Receiver& receiver) const {
    const Duration held = receiver.latency + receiver.round_trip.value_or(0s) + kTimeToRead;
    const Duration since_last = (srt_time_now() - source_time_) * 1us;
    return since_last < held ? local_now() + held - since_last : kLongAgo;
  }

  void add(SrtSocket socket) {
    // Live mode promises its receivers one packet for each message.
    const size_t fitting = socket.fitting_bytes() / ts::kPacketBytes * ts::kPacketBytes;
    Receiver& receiver = receivers_.emplace_back(Receiver{std::move(socket)});
    receiver.latency = receiver.socket.latency(SRTO_PEERLATENCY);
    receiver.message_bytes = std::clamp(fitting, ts::kPacketBytes, url_.datagram_bytes);
    receiver.connected_at = srt_connection_time(receiver.socket.id());
    receiver.never_asks = receiver.socket.repairs_by_fec_alone();
    has_changed_ = true;
    if (!receiver.never_asks) return;
    worker_.warn(fmt::format(
        "{} has arq:never and so tells of no loss; the report counts its frames as unknown. Use "
        "arq:onreq in its packetfilter",
        receiver.socket.peer().to_string()));
  }

  void drop_if(const auto& is_gone) {
    const LocalTime lately = local_now() - kJustAnswered;
    const bool were_all_heard = std::ranges::all_of(
        receivers_, [lately](const Receiver& one) { return one.confirmed_at > lately; });
    if (receivers_.remove_if(is_gone) == 0) return;
    has_changed_ = true;
    const bool is_our_doing = hung_up_at_ > lately || hang_up_at_ != kNever;
    if (listener_ != nullptr && receivers_.empty() && were_all_heard && !is_our_doing)
      listener_->note_left();
  }

  void follow_listener() {
    const LocalTime now = local_now();
    if (listener_->take_dismissal()) hang_up_at_ = std::max(now, played_out_at()) + kDismissalSlack;
    if (now >= hang_up_at_) {
      receivers_.clear();
      hang_up_at_ = kNever;
    }
    // A new caller waits until those who are dismissed have gone.
    if (hang_up_at_ != kNever) return;
    while (std::optional<SrtSocket> caller = listener_->accept()) add(*std::move(caller));
  }

  void require_connection() const {
    if (listener_ == nullptr && receivers_.empty())
      throw std::runtime_error("the connection has ended");
  }

  void review(Receiver& receiver) {
    SRT_TRACEBSTATS since_last{};
    if (srt_bstats(receiver.socket.id(), &since_last, 1) != 0) return;
    if (since_last.pktRecvACK > 0) receiver.confirmed_at = local_now();
    // Until its first answer, libsrt gives a guess for the round trip.
    last_mile_.add(
        {since_last.pktRecvACKTotal > 0 ? std::optional(from_ms(since_last.msRTT)) : std::nullopt,
         static_cast<std::uint64_t>(since_last.pktSentUnique),
         static_cast<std::uint64_t>(since_last.pktSndLoss),
         static_cast<std::uint64_t>(since_last.pktRetrans)});
    // A receiver's clock is set by the handshake, so the trip itself is on top of its latency.
    stamp_holds_for_ = std::min(stamp_holds_for_, sent_ahead_by_.value_or(receiver.latency));
    note_repairs(receiver, since_last);
    note_given_up(receiver, since_last);
    // libsrt spaces packets by `maxbw`, or by its guess at the rate if that is 0.
    const int unsent = since_last.pktSndBuf - since_last.pktFlightSize;
    const Duration backlog = from_ms(unsent * since_last.usPktSndPeriod / 1000);
    if (srt_tuning_of(url_, "maxbw") >= 0 && backlog > receiver.latency) {
      worker_.warn(fmt::format(
          "its maxbw holds packets for {} back for longer than the latency; raise either",
          receiver.socket.peer().to_string()));
    }
    // Only those at this end: a receiver tells nobody of the late packets that it skips.
    if (since_last.pktSndDrop == 0) return;
    worker_.warn(
        fmt::format("gave up on packets that {} did not confirm in time, so it may get "
                    "parts of frames",
                    receiver.socket.peer().to_string()));
  }

  /// A receiver confirms the packets that it has given up too, so its requests are the only sign.
  void note_repairs(Receiver& receiver, const SRT_TRACEBSTATS& since_last) {
    receiver.first += since_last.pktSentUnique;
    receiver.again += since_last.pktRetrans;
    if (receiver.first < kPacketsToJudge) return;
    if (receiver.again > 2 * receiver.first) {
      worker_.warn(fmt::format(
          "{} asks for its packets again and again, so it may get few of them; check the way "
          "there, or lower pkt_size",
          receiver.socket.peer().to_string()));
    }
    receiver.first = receiver.again = 0;
  }

  void note_given_up(Receiver& receiver, const SRT_TRACEBSTATS& since_last) {
    if (since_last.pktRecvACK > 0)
      receiver.round_trip =
          std::min(receiver.round_trip.value_or(kForever), from_ms(since_last.msRTT));
    const size_t open = receiver.socket.unconfirmed_packets();
    for (const LocalTime sent_at :
         receiver.arrears.review(local_now(), open, since_last.pktRecvNAK > 0)) {
      if (!receiver.never_asks) receiver.given_up.push_back(sent_at);
    }
  }

  /// Returns false if the receiver is gone, or so far behind that its buffer is full.
  bool send_to(LocalTime now, Receiver& receiver, ByteView bytes) {
    const size_t message_bytes = receiver.message_bytes;
    const size_t room = srt_packets_for(url_, receiver.latency);
    if (receiver.socket.unconfirmed_packets() * message_bytes > room * kRtpPayloadBytes) {
      return hang_up_on(receiver);
    }
    // A receiver may ask for more latency than the frame was sent ahead by. Its stamps make up for
    // it.
    const Duration extra = sent_ahead_by_ ? receiver.latency - *sent_ahead_by_ : 0s;
    // libsrt refuses a time from before the connection.
    const std::int64_t stamp = std::max(source_time_ - (extra / 1us), receiver.connected_at);
    const Duration latency = receiver.latency;
    const Duration open_for =
        std::min(latency + receiver.round_trip.value_or(0s), std::max(latency, kLeastKept));
    receiver.arrears.add(now, (bytes.size() + message_bytes - 1) / message_bytes,
                         local_now() + ((stamp - srt_time_now()) * 1us) + open_for);
    while (!bytes.empty()) {
      const std::string_view message = text_of(bytes).substr(0, message_bytes);
      SRT_MSGCTRL control = srt_msgctrl_default;
      control.srctime = stamp;
      const int size = static_cast<int>(message.size());
      // NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage): it is given the size.
      if (srt_sendmsg2(receiver.socket.id(), message.data(), size, &control) < 0) {
        return srt_getlasterror(nullptr) == SRT_EASYNCSND && hang_up_on(receiver);
      }
      bytes = bytes.subspan(message.size());
    }
    return true;
  }

  /// Returns false, as send_to() then does.
  bool hang_up_on(const Receiver& receiver) {
    worker_.warn("hung up on " + receiver.socket.peer().to_string() + ", which does not keep up");
    hung_up_at_ = local_now();
    return false;
  }

  StreamUrl url_;
  Worker& worker_;
  std::optional<Duration> sent_ahead_by_;
  /// Null for a caller.
  SrtListener* listener_;
  LocalTime hang_up_at_ = kNever;
  /// On one that did not keep up.
  LocalTime hung_up_at_ = kLongAgo;
  std::list<Receiver> receivers_;
  /// Since the worker was last told who they are.
  bool has_changed_ = false;
  /// On libsrt's clock. A receiver releases a packet its latency after this.
  std::int64_t source_time_ = 0;
  Duration stamp_holds_for_ = kForever;
  LastMile last_mile_;
};

}  // namespace

std::unique_ptr<OutputWriter> open_srt_writer(const StreamUrl& url, Worker& worker,
                                              SrtListener* listener) {
  return std::make_unique<SrtWriter>(url, worker, listener);
}

}  // namespace lockstep::io
