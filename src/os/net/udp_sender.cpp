#include "os/net/udp_sender.h"

#include <netinet/udp.h>

#include <algorithm>
#include <cstring>

#include "os/net/control_message.h"
#include "os/net/os_clock.h"
#include "os/net/segmentation.h"

namespace lockstep {
namespace {

constexpr size_t kMostUnsegmented = 8192;
constexpr size_t kMostSidings = 8192;
/// A refusal or a full socket is believed for this long, since its cause may have ended.
constexpr Duration kReviewEvery = 5s;
/// Time for a card to take a burst. What has waited longer would only delay its own repair.
constexpr Duration kLongestWait = 100ms;

}  // namespace

UdpSender::UdpSender(const UdpSocket& socket)
    : socket_(socket),
      // A kernel before 4.18 would ignore the request, and send a run as one huge datagram.
      segmenting_(socket.option(SOL_UDP, UDP_SEGMENT) >= 0) {}

MutableBytes UdpSender::add(const Address& to, size_t size, const Origin& from, size_t most) {
  if (!own_.can_take(to, size, from)) {
    send(own_);
    own_.clear();
  }
  return own_.add(to, size, from, most);
}

void UdpSender::flush() {
  if (!sidings_.empty() || !unsegmented_.empty()) {
    const LocalTime now = local_now();
    for (auto& [way, siding] : sidings_) send_waiting(now, siding);
    if (now >= review_at_) {
      review_at_ = now + kReviewEvery;
      unsegmented_.clear();
      close_sidings();
    }
  }
  send(own_);
  own_.clear();
}

void UdpSender::send(const DatagramBatch& batch) {
  for (const DatagramBatch::Run& run : batch.runs()) {
    if (socket_.family() == AF_INET && !run.to.is_v4()) {
      count_failure({run}, EAFNOSUPPORT);
      continue;
    }
    runs_.push_back({run});
    if (!segmenting_ || (!unsegmented_.empty() && unsegmented_.contains(run.to)))
      split(runs_, runs_.size() - 1);
  }
  if (!sidings_.empty()) {
    std::erase_if(runs_, [this](const Run& run) {
      const bool has_siding = sidings_.contains({run.to, run.from});
      if (has_siding) send_aside(run);
      return has_siding;
    });
  }
  send(socket_, runs_);
  for (const Run& run : runs_) send_aside(run);
  runs_.clear();
}

void UdpSender::send(const UdpSocket& socket, std::vector<Run>& runs) {
  size_t done = 0;
  while (done < runs.size()) {
    const size_t count = std::min(kBatch, runs.size() - done);
    for (size_t i = 0; i < count; ++i) messages_[i].msg_hdr = describe(runs[done + i], slots_[i]);
    // An error is reported only when it is the first message's, so a short count comes round again.
    const int sent = sendmmsg(socket.descriptor(), messages_.data(), count, MSG_DONTWAIT);
    if (sent > 0) {
      done += sent;
    } else if (errno == EAGAIN) {
      break;
    } else if (runs[done].datagrams() > 1 && refuses_to_segment(errno)) {
      if (unsegmented_.size() >= kMostUnsegmented) unsegmented_.clear();
      unsegmented_.insert(runs[done].to);
      split(runs, done);
    } else {
      count_failure(runs[done++], errno);
    }
  }
  runs.erase(runs.begin(), runs.begin() + static_cast<std::ptrdiff_t>(done));
}

void UdpSender::send_aside(const Run& run) {
  auto found = sidings_.find({run.to, run.from});
  if (found == sidings_.end()) {
    if (sidings_.size() == kMostSidings) return count_failure(run, ENOBUFS);
    try {
      found = sidings_.try_emplace({run.to, run.from}, Siding{socket_.sending_twin()}).first;
    } catch (const std::system_error& error) {
      return count_failure(run, error.code().value());
    }
  }
  Siding& siding = found->second;
  siding.was_used = true;
  siding.waiting.push_back(run);
  if (siding.waiting.size() == 1) send(siding.socket, siding.waiting);
  for (auto left = siding.waiting.rbegin(); left != siding.waiting.rend() && !left->kept; ++left) {
    left->kept = std::make_shared<Kept>(Kept{{left->data, left->data + left->bytes}, local_now()});
    left->data = left->kept->bytes.data();
  }
}

void UdpSender::send_waiting(LocalTime now, Siding& siding) {
  send(siding.socket, siding.waiting);
  std::erase_if(siding.waiting, [&](const Run& run) {
    const bool is_stale = now > run.kept->since + kLongestWait;
    if (is_stale) count_failure(run, ENOBUFS);
    return is_stale;
  });
}

void UdpSender::close_sidings() {
  const bool shared_has_room = socket_.unsent_bytes() < socket_.option(SOL_SOCKET, SO_SNDBUF) / 2;
  for (auto entry = sidings_.begin(); entry != sidings_.end();) {
    Siding& siding = entry->second;
    const bool is_wanted = std::exchange(siding.was_used, false) &&
                           (!shared_has_room || siding.socket.unsent_bytes() > 0);
    entry = is_wanted || !siding.waiting.empty() ? std::next(entry) : sidings_.erase(entry);
  }
}

void UdpSender::watch(std::vector<pollfd>& watched) const {
  for (const auto& [way, siding] : sidings_) {
    if (siding.waiting.empty()) continue;
    watched.push_back({.fd = siding.socket.descriptor(), .events = POLLOUT});
  }
}

bool UdpSender::is_full(const Address& to, const Origin& from) const {
  const auto found = sidings_.find({to, from});
  return found != sidings_.end() && !found->second.waiting.empty();
}

std::vector<UdpSender::Way> UdpSender::full_ways() const {
  std::vector<Way> ways;
  for (const auto& [way, siding] : sidings_) {
    if (!siding.waiting.empty()) ways.push_back(way);
  }
  return ways;
}

msghdr UdpSender::describe(const Run& run, Slot& slot) const {
  slot.to = SocketAddress(run.to, socket_.family());
  slot.buffer = {.iov_base = run.data, .iov_len = run.bytes};
  msghdr header{.msg_name = slot.to.get(),
                .msg_namelen = slot.to.size(),
                .msg_iov = &slot.buffer,
                .msg_iovlen = 1,
                .msg_control = slot.control.data()};
  if (run.bytes > run.segment_bytes) {
    add_control(header, SOL_UDP, UDP_SEGMENT, static_cast<std::uint16_t>(run.segment_bytes));
  }
  if (run.from.address.ip != Address{}.ip) add_source(header, run.from);
  return header;
}

void UdpSender::split(std::vector<Run>& runs, size_t index) {
  const Run run = runs[index];
  runs.insert(runs.begin() + static_cast<std::ptrdiff_t>(index), run.datagrams() - 1, run);
  for (size_t done = 0; done < run.bytes; done += run.segment_bytes) {
    Run& single = runs[index++];
    single.data += done;
    single.bytes = std::min(run.segment_bytes, run.bytes - done);
  }
}

void UdpSender::count_failure(const Run& run, int error) {
  failures_ += {.datagrams = run.datagrams(), .error = error, .to = run.to};
}

}  // namespace lockstep
