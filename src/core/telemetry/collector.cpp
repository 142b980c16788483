#include "core/telemetry/collector.h"

#include <ranges>

namespace lockstep {
namespace {

using enum TelemetryMessage;

/// For each tick: five times what edges with no output fill, as far as one request can name them.
size_t pages_from_leader(size_t nodes) { return std::clamp<size_t>(nodes / 100, 40, 90); }
/// The leader takes only 100 messages a second from any node, reports included.
constexpr size_t kPagesToLeader = 4;
constexpr size_t kPagesOfThePast = 4;
/// News goes twice while there is little, or each loss would leave a standby's wall a report
/// behind.
constexpr size_t kMostRepeated = 16;
// Also for each tick. They leave by the feed's uplink, and a large set that starts or stalls as one
// would fill it. A thousand nodes at rest need less, and a node repeats what has no receipt.
constexpr size_t kMostReceipts = 200;
constexpr size_t kMostNews = 60;
/// More than a log holds. To forget one costs only a second line on disk.
constexpr size_t kMostPastEntries = 400'000;

template <class Message>
std::optional<Message> read(TelemetryMessage type, ByteView message) {
  if (message.front() != static_cast<std::uint8_t>(type)) return std::nullopt;
  return decode_body<Message>(message.subspan(1));
}

template <class Item>
std::vector<Item> read_list(TelemetryMessage type, ByteView message) {
  return read<std::vector<Item>>(type, message).value_or(std::vector<Item>{});
}

}  // namespace

Harvest Collector::collect(Inbox inbox) {
  if (credentials_ && inbox.credentials &&
      credentials_->certificate.link_key != inbox.credentials->certificate.link_key)
    prepared_.clear();
  credentials_ = std::move(inbox.credentials);
  for (; unstored_.size() > inbox.disk.unstored; unstored_.pop_front()) {
    const auto& [node, boot, number] = unstored_.front();
    stored_.add(node, boot, number);
  }
  disk_is_behind_ = inbox.disk.is_behind;
  view_.begin_turn(std::move(inbox.viewpoint));
  if (inbox.is_closed) {
    for (Parcel& parcel : inbox.parcels) take_parcel(std::move(parcel));
    return std::exchange(harvest_, {});
  }
  take_report(inbox.own);
  for (const auto& [sender, bytes] : inbox.messages) {
    if (sender) {
      take_from_node(*sender, bytes);
    } else {
      take_from_leader(bytes);
    }
  }
  for (Parcel& parcel : inbox.parcels) take_parcel(std::move(parcel));
  if (inbox.relays) view_.watch_spare_relays(*std::move(inbox.relays));
  auto [requests, silences, decided, last_words] = view_.end_turn();
  for (const auto& [carrier, request] : requests) send(carrier, encode_message(kReceipt, request));
  for (NodeEntry& named : last_words) keep(std::move(named), log_.id());
  const std::uint64_t first = std::exchange(entries_made_, entries_made_ + decided.size());
  take_entries(
      {.node = inbox.own.summary.name, .role = Role::kSource, .boot = log_.id(), .number = first},
      std::move(decided));
  tell_sources(silences, inbox.certificates);
  const Viewpoint& here = view_.viewpoint();
  if (here.leads() && here.has_date() && !std::exchange(has_asked_for_edges_, true))
    harvest_.wants_past = true;
  return std::exchange(harvest_, {});
}

void Collector::take_from_node(const Sender& sender, ByteView message) {
  if (auto report = read<NodeReport>(kReport, message)) {
    const NodeSummary& node = report->summary;
    if (node_id(carrier_of(node.name)) != sender.id || node.role != sender.role || !is_valid(node))
      return;
    const bool has_entries = !report->entries.empty();
    if (!take_report(*report)) return;
    const Receipt receipt = receipt_for(node_id(node.name), report->boot, report->oldest_entry);
    const bool keeps_period =
        as_report_period(report->period_s) == as_report_period(receipt.period_s);
    if ((has_entries || receipt.next_entry < report->first_entry || !keeps_period) &&
        harvest_.errands.size() < kMostReceipts) {
      send(sender.id, encode_message(kReceipt, receipt));
    }
    if (node.role != Role::kSource) report->growing.reset();
    if (!report->entries_only) news_[receipt.node] = *std::move(report);
  } else if (const auto ids = read<std::vector<NodeId>>(kQuietChildren, message)) {
    view_.suspect(sender.id, *ids);
  } else if (const auto key = read<Certificate>(kExpiringKey, message)) {
    if (sender.role != Role::kEdge && credentials_ && key->is_signed_by(credentials_->authority))
      view_.note_key(*key);
  } else if (sender.role == Role::kSource) {
    take_from_source(sender.id, message);
  }
}

Receipt Collector::receipt_for(NodeId node, std::uint32_t boot, std::uint64_t oldest) {
  return {node,
          boot,
          arrived_.first_lacking(node, boot, oldest),
          Request::kNone,
          view_.report_period_s(),
          stored_.first_lacking(node, boot, oldest)};
}

void Collector::take_parcel(Parcel parcel) {
  const Viewpoint& here = view_.viewpoint();
  if (!credentials_ || !here.has_date()) return;
  auto opened = open_parcel<LateEntries>(parcel.bytes, Role::kEdge, credentials_->authority);
  if (!opened) return;
  auto& [signer, late] = *opened;
  const NodeSummary node{.name = late.node, .given_site = late.site, .key_issued = signer.issued};
  if (late.feed != here.feed || key_name(carrier_of(late.node)) != signer.name || !is_valid(node))
    return;
  const std::optional<std::string> site = view_.admit_late(node);
  if (!site) return;
  const bool only_asks = late.entries.empty();
  take_entries({.node = late.node, .site = *site, .boot = late.boot, .number = late.first},
               std::move(late.entries));
  Receipt receipt = receipt_for(node_id(late.node), late.boot, late.oldest);
  if (is_out_of_plan(here.roll.plan.get(), here.feed)) {
    // Sources that have closed a feed no longer copy from each other, and this one may be the last
    // to close it. So the edge is to keep its entries, and to hear only from those that lack some.
    if (only_asks && receipt.next_entry >= late.first) return;
    receipt.first_unstored = 0;
  }
  parcel.bytes = sign_parcel(*credentials_, receipt);
  harvest_.errands.emplace_back(std::move(parcel));
}

void Collector::take_entries(NodeEntry named, std::vector<Entry> entries) {
  const NodeId id = node_id(named.node);
  for (Entry& entry : entries) {
    if (arrived_.first_lacking(id, named.boot, named.number) == named.number) {
      if (id != view_.viewpoint().self && (disk_is_behind_ || !view_.has_room_for_entry(id))) break;
      named.entry = std::move(entry);
      keep(named, log_.id());
    }
    ++named.number;
  }
}

void Collector::take_from_leader(ByteView message) {
  const Viewpoint& here = view_.viewpoint();
  if (!here.leader || here.leads()) return;
  view_.hear_leader();
  for (NodeReport& report : read_list<NodeReport>(kNews, message)) {
    if (is_valid(report.summary) && node_id(report.summary.name) != here.self) take_report(report);
  }
  for (const Silence& silence : read_list<Silence>(kSilences, message)) {
    view_.take_silence(silence);
  }
  for (const Certificate& node : read_list<Certificate>(kCertificates, message)) {
    prepare_keys(node);
  }
  take_from_source(*here.leader, message);
}

void Collector::take_from_source(NodeId source, ByteView message) {
  if (const auto state = read<LogState>(kLogState, message)) {
    std::vector<Bytes> pages;
    (state->age == LogAge::kPast ? past_ : log_)
        .take_state(view_.viewpoint().now, source, *state, pages);
    for (Bytes& page : pages) send(source, std::move(page));
  } else if (auto page = read<LogPage>(kLogPage, message)) {
    for (NodeEntry& named : past_.take_page(source, *page)) keep_past(std::move(named), page->log);
    for (NodeEntry& named : log_.take_page(source, *page)) keep(std::move(named), page->log);
  }
}

bool Collector::take_report(NodeReport& report) {
  const NodeSummary* node = view_.take_report(report);
  if (node == nullptr) return false;
  const NodeId id = node_id(node->name);
  take_entries({.node = node->name,
                .site = node->site(),
                .role = node->role,
                .boot = report.boot,
                .number = report.first_entry},
               std::exchange(report.entries, {}));
  const std::uint64_t lacking = arrived_.first_lacking(id, report.boot, report.oldest_entry);
  if (lacking >= report.entries_made) view_.note_complete(report);
  return true;
}

void Collector::prepare_keys(const Certificate& node) {
  const auto known = prepared_.find(node.id());
  if (!credentials_ || (known != prepared_.end() && known->second == node.signature) ||
      !node.is_signed_by(credentials_->authority)) {
    return;
  }
  prepared_[node.id()] = node.signature;
  harvest_.errands.emplace_back(RouteSealer(*credentials_, node));
}

void Collector::send(NodeId to, Bytes message) {
  const bool leads = view_.viewpoint().leads();
  harvest_.errands.emplace_back(
      Outgoing{leads ? std::optional(to) : std::nullopt, std::move(message)});
}

void Collector::keep(NodeEntry named, LogId origin) {
  const NodeId id = node_id(named.node);
  if (!arrived_.add(id, named.boot, named.number)) return;
  if (!view_.take_entry(named)) {
    stored_.add(id, named.boot, named.number);
    return;
  }
  if (view_.viewpoint().role == Role::kSource) log_.append(named, origin);
  if (in_past_.contains({id, named.boot, named.number})) {
    stored_.add(id, named.boot, named.number);
  } else {
    store(std::move(named));
  }
}

void Collector::store(NodeEntry named) {
  unstored_.emplace_back(node_id(named.node), named.boot, named.number);
  named.feed = view_.viewpoint().feed;
  harvest_.entries.push_back(std::move(named));
}

void Collector::recall(const std::vector<NodeEntry>& stored) {
  view_.recall(stored);
  if (!wants_past_ || std::exchange(has_past_, true)) return;
  for (const NodeEntry& named : stored) {
    if (in_past_.emplace(node_id(named.node), named.boot, named.number).second)
      past_.append(named, past_.id());
  }
}

void Collector::keep_past(NodeEntry named, LogId origin) {
  const NodeId id = node_id(named.node);
  if (in_past_.size() >= kMostPastEntries) in_past_.clear();
  if (!is_fit_to_keep(named) || !in_past_.emplace(id, named.boot, named.number).second) return;
  past_.append(named, origin);
  if (arrived_.first_lacking(id, named.boot, named.number) == named.number) store(std::move(named));
}

void Collector::tell_state(NodeId source, size_t most_pages) {
  const Viewpoint& here = view_.viewpoint();
  // Without the date, it could not place what it copied. Without its past, it would store again
  // what it has.
  if (!here.has_date() || !has_past_ || disk_is_behind_) most_pages = 0;
  if (const auto state = log_.state_for(here.now, source, most_pages)) {
    most_pages -= state->wanted.size();
    send(source, encode_message(kLogState, *state));
  }
  if (!std::exchange(wants_past_, true)) harvest_.wants_past = true;
  if (!has_past_ || (in_past_.empty() && past_.others(here.now).empty())) return;
  if (const auto state = past_.state_for(here.now, source, std::min(most_pages, kPagesOfThePast))) {
    send(source, encode_message(kLogState, *state));
  }
}

void Collector::tell_sources(const std::vector<Silence>& silences,
                             const std::vector<Certificate>& certificates) {
  const Viewpoint& here = view_.viewpoint();
  std::vector<NodeReport> news;
  while (!news_.empty() && news.size() < kMostNews) {
    const auto next = news_.upper_bound(last_in_news_);
    last_in_news_ = (next != news_.end() ? next : news_.begin())->first;
    news.push_back(std::move(news_.extract(last_in_news_).mapped()));
  }
  std::ranges::copy(
      std::exchange(last_news_, news.size() <= kMostRepeated ? news : decltype(news){}),
      std::back_inserter(news));
  if (here.role != Role::kSource || !here.leader) return;
  if (!here.leads()) return tell_state(*here.leader, pages_from_leader(view_.size()));

  const std::vector<NodeId> sources = log_.others(here.now);
  if (sources.empty()) return;
  const std::array lists{encode_lists(kSilences, silences, kRoutedMessageBytes),
                         encode_lists(kNews, news, kRoutedMessageBytes),
                         encode_lists(kCertificates, certificates, kRoutedMessageBytes)};
  for (const NodeId source : sources) {
    for (const Bytes& message : std::views::join(lists)) send(source, message);
    tell_state(source, kPagesToLeader);
  }
}

}  // namespace lockstep
