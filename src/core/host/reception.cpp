#include "core/host/reception.h"

#include "core/base/codec.h"
#include "core/remote/remote_desk.h"

namespace lockstep {
namespace {

constexpr size_t kServersPerPage = 7;

}  // namespace

Description Description::of(const NodeStatus& status) {
  return {.state = status.state,
          .latency = status.latency,
          .feed_bps = status.feed_bps,
          .packet_bytes = static_cast<std::uint16_t>(status.packet_bytes),
          .parent = status.parent,
          .backup = status.backup,
          .survives_parent_death = status.survives_parent_death,
          .children = static_cast<std::uint32_t>(status.children.size()),
          .spare_children = status.spare_children,
          .clock = status.clock,
          .troubles = status.troubles};
}

Reception::Reception(Links& links, Control& control, RemoteDesk& remote_desk,
                     const PeerFeeds& peer_feeds, StatusOf status,
                     std::function<std::span<const Router::Server>()> servers)
    : links_(links),
      control_(control),
      remote_desk_(remote_desk),
      peer_feeds_(peer_feeds),
      status_(std::move(status)),
      servers_(std::move(servers)) {
  links.receive_visitors(*this);
}

void Reception::handle_message(LocalTime now, LocalTime arrived, const Peer& from, Path /*path*/,
                               ByteView message) {
  if (RemoteMessage{message[0]} == RemoteMessage::kPacket)
    return remote_desk_.handle_visitor(now, from, message);
  if (message[0] >= static_cast<int>(ControlMessage::kSlice)) {
    return control_.handle_visitor(now, from, message);
  }
  RateLimit& share = visitors_.try_emplace(from.id, 1ms, 256).first->second;
  if (!share.allow(now) || !answers_.allow(now)) return;
  refresh(now);
  const Bytes reply = answer(now, arrived, message);
  if (reply.empty()) return;
  for (RateLimit* limit : {&share, &answers_}) limit->charge(static_cast<int>(reply.size() / 128));
  links_.send(now, from.id, reply);
}

void Reception::refresh(LocalTime now) {
  if (now < refreshed_ + 500ms) return;
  const NodeStatus status = status_(now, {});
  refreshed_ = now;
  descriptions_.clear();
  date_when_refreshed_ = status.clock.locked ? status.date : std::nullopt;
}

const Bytes& Reception::describe(LocalTime now, const std::string& feed) {
  if (descriptions_.size() > kMaxFeeds) descriptions_.clear();
  const auto [answer, is_new] = descriptions_.try_emplace(feed);
  if (is_new) {
    const NodeStatus status = status_(now, feed);
    Description description = Description::of(status);
    description.troubles.clear();
    description.knows_source = peer_feeds_.has_publisher(feed);
    answer->second = encode_message(VisitType::kDescribe, feed, description, status.feed_age);
  }
  return answer->second;
}

Bytes Reception::answer(LocalTime now, LocalTime arrived, ByteView question) {
  const VisitType type{question.front()};
  const ByteView body = question.subspan(1);
  if (type == VisitType::kDescribe) {
    const auto feed = decode_body<std::string>(body);
    return feed && feed->size() <= kMaxNameBytes ? describe(now, *feed) : Bytes{};
  }
  if (type == VisitType::kDirectory) {
    const auto asked = decode_body<ServerPage>(body);
    if (!asked) return {};
    const std::span<const Router::Server> servers = servers_();
    ServerPage page{asked->first, static_cast<std::uint16_t>(servers.size())};
    for (size_t at = page.first; at < std::min(servers.size(), page.first + kServersPerPage);
         ++at) {
      page.servers.push_back(servers[at]);
    }
    return encode_message(type, page);
  }
  const auto asked = decode_body<TrialPacket>(body);
  if (type != VisitType::kProbe || !asked) return {};
  TrialPacket probe = *asked;
  probe.date = date_when_refreshed_;
  if (probe.date) *probe.date += arrived - refreshed_;
  Bytes reply = encode_message(type, probe);
  reply.resize(std::clamp<size_t>(probe.answer_bytes, reply.size(), kLargestMessageBytes));
  return reply;
}

}  // namespace lockstep
