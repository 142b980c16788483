#include "app/apply/visit.h"

#include <poll.h>

#include <algorithm>
#include <deque>

#include "app/keys/key_file.h"
#include "core/base/codec.h"
#include "core/base/host_name.h"
#include "core/control/rights.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

constexpr Duration kStep = 4ms;
/// About 20 Mbps.
constexpr size_t kRecordsPerStep = 10;
/// Longer than a round trip to the far side of the world.
constexpr Duration kAskAgain = 500ms;
constexpr Duration kPatience = 4s;
constexpr size_t kHostsPerCall = (kSafeMessageBytes - 16) / sizeof(NodeId);

}  // namespace

DeskVisit::DeskVisit(const Credentials& key, std::vector<Address> addresses)
    : links_(key, "", random_seed(), *this, *this, *this, Presence::kVisitor),
      addresses_(std::move(addresses)) {
  if (run(kPatience, [this](LocalTime) { return !servers().empty(); })) return;
  throw std::runtime_error(
      refusal_.empty()
          ? "nothing was changed, since none of the plan's sources and relays answers; if they run "
            "at other addresses, name one with --via"
          : "nothing was changed: " + refusal_);
}

bool DeskVisit::run(Duration limit, const std::function<bool(LocalTime)>& step) {
  for (LocalTime next = local_now(), end = next + limit; next < end;) {
    while (const ReceivedDatagram* datagram = receiver_.next()) {
      links_.handle_datagram(local_now(), datagram->arrived, 0, datagram->from, datagram->bytes);
    }
    if (const LocalTime now = local_now(); now >= next) {
      next = now + kStep;
      for (const Address& address : addresses_) links_.dial(now, address, Urgency::kBackground);
      links_.advance(now);
      if (step(now)) return true;
    }
    sender_.flush();
    pollfd readable{.fd = socket_.descriptor(), .events = POLLIN};
    const timespec timeout = to_timespec(std::max<Duration>(next - local_now(), 0ns));
    ppoll(&readable, 1, &timeout, nullptr);
  }
  return false;
}

std::vector<UtcTime> DeskVisit::dates() const { return links_.peer_dates(local_now()); }

void DeskVisit::allow_for_renaming(const std::string& name) {
  for (const NodeId other : ids_with_key_of(name)) {
    if (other != node_id(name)) renamed_[other] = node_id(name);
  }
}

std::vector<NodeId> DeskVisit::other_names_of(const std::set<NodeId>& hosts) const {
  std::vector<NodeId> others;
  for (const auto& [other, host] : renamed_) {
    if (hosts.contains(host)) others.push_back(other);
  }
  return others;
}

void DeskVisit::ask_for_receipts(LocalTime now, NodeId server, std::span<const NodeId> hosts) {
  while (!hosts.empty()) {
    const auto some = hosts.first(std::min(hosts.size(), kHostsPerCall));
    links_.send(now, server,
                encode_message(DeskMessage::kRollCall, std::vector(some.begin(), some.end())));
    hosts = hosts.subspan(some.size());
  }
}

DeskVisit::Receipts DeskVisit::call_roll(const std::vector<NodeId>& hosts, Duration limit,
                                         const std::function<bool(const PlanReceipt&)>& is_final) {
  Receipts heard;
  std::vector<NodeId> awaited = hosts;
  std::map<NodeId, LocalTime> ask_at;
  std::set<NodeId> silent(hosts.begin(), hosts.end());
  const LocalTime overdue_at = local_now() + kAskAgain;
  receipts_.clear();
  run(limit, [&](LocalTime now) {
    for (PlanReceipt& receipt : std::exchange(receipts_, {})) {
      silent.erase(receipt.host);
      if (const auto other = renamed_.find(receipt.host);
          other != renamed_.end() && silent.contains(other->second) &&
          std::ranges::count(hosts, receipt.host) == 0) {
        receipt.host = other->second;
      }
      if (std::ranges::count(awaited, receipt.host) == 0) continue;
      heard[receipt.host] = receipt;
      if (is_final(receipt)) std::erase(awaited, receipt.host);
    }
    // One server a step, so that their answers do not all come at once.
    for (const NodeId server : servers()) {
      if (now < ask_at.try_emplace(server, now).first->second) continue;
      ask_at[server] = now + kAskAgain;
      ask_for_receipts(now, server, awaited);
      if (now >= overdue_at) ask_for_receipts(now, server, other_names_of(silent));
      break;
    }
    return awaited.empty();
  });
  return heard;
}

std::vector<ControlRecord> DeskVisit::table_of(const PlanReceipt& receipt) {
  pages_.clear();
  LocalTime ask_at = kLongAgo;
  const bool is_whole = run(kPatience, [&](LocalTime now) {
    if (now >= ask_at) {
      links_.send(now, receipt.host, encode_message(DeskMessage::kTable));
      ask_at = now + kAskAgain;
    }
    return pages_.size() >= receipt.table_records && Rights::from_pages(pages_);
  });
  if (!is_whole) throw std::runtime_error("a server stopped answering; try again");
  std::ranges::sort(pages_, std::greater{}, [](const ControlRecord& page) {
    return std::pair(page.kind == RecordKind::kRights, page.version);
  });
  return pages_;
}

size_t DeskVisit::hand_over(NodeId server, std::span<const ControlRecord> records,
                            bool is_question) {
  const std::uint32_t first = std::exchange(handovers_, handovers_ + records.size());
  verdicts_.clear();
  std::deque<std::pair<LocalTime, std::uint32_t>> due;
  for (std::uint32_t number = first; number < handovers_; ++number)
    due.emplace_back(kLongAgo, number);
  const auto step = [&](LocalTime now) {
    verdicts_.erase(verdicts_.begin(), verdicts_.lower_bound(first));
    for (size_t sent = 0; sent < kRecordsPerStep && !due.empty() && due.front().first <= now;) {
      const std::uint32_t number = due.front().second;
      due.pop_front();
      if (verdicts_.contains(number)) continue;
      links_.send(now, server,
                  encode_message(DeskMessage::kHandover,
                                 HandedRecord{number, is_question, records[number - first]}));
      due.emplace_back(now + kAskAgain, number);
      ++sent;
    }
    return verdicts_.size() >= records.size();
  };
  for (size_t before = 0; !run(kPatience, step); before = verdicts_.size()) {
    if (verdicts_.size() == before)
      throw std::runtime_error("a server stopped answering; try again");
  }
  return std::ranges::count_if(verdicts_, [](const auto& verdict) { return !verdict.second; });
}

void DeskVisit::handle_message(LocalTime /*now*/, LocalTime /*arrived*/, const Peer& /*from*/,
                               Path /*path*/, ByteView message) {
  const auto type = static_cast<DeskMessage>(message[0]);
  const ByteView body = message.subspan(1);
  if (type == DeskMessage::kRollCall) {
    std::ranges::move(
        decode_body<std::vector<PlanReceipt>>(body).value_or(std::vector<PlanReceipt>{}),
        std::back_inserter(receipts_));
  } else if (type == DeskMessage::kHandover) {
    if (const auto verdict = decode_body<RecordVerdict>(body))
      verdicts_[verdict->number] = verdict->is_held;
  } else if (const auto page = decode_body<ControlRecord>(body);
             page && page->is_of_rights() && page->is_genuine(key())) {
    if (std::ranges::count(pages_, *page) == 0) pages_.push_back(*page);
  }
}

void DeskVisit::report(Event event) {
  if (event.name == "peer_refused" || event.name == "refused_by_peer") refusal_ = event.message;
}

}  // namespace lockstep
