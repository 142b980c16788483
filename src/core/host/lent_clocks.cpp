#include "core/host/lent_clocks.h"

#include "core/base/invariant.h"
#include "core/fanout/fanout.h"

namespace lockstep {
namespace {

/// A copy has not yet drifted from its original, so both serve a feed at one offset.
constexpr Duration kCopyIsLevelFor = 5s;
/// By then a new solver has heard from every node, and its source has its place in the mesh.
constexpr Duration kSettlesWithin = 10s;
/// No edge plays by a timeline so new.
constexpr Duration kUnusedFor = 500ms;
constexpr Duration kProbeIsLateAfter = 10ms;

TimelineId clock_named(NodeId lender, std::uint32_t serial) {
  const Digest digest = digest_of(encode(lender, serial));
  return Reader(digest).take<TimelineId>();
}

Duration offset_of(const NodeClock& clock, LocalTime now) {
  return clock.estimate().output().target().offset_at(now);
}

}  // namespace

/// One clock, and the feeds that carry its reports, its solutions and its events.
class LentClocks::Lent final : Router, EventSink {
 public:
  Lent(const OpenFeed::Shared& host, NodeId by, std::uint32_t number, std::uint64_t seed)
      : lender(by),
        serial(number),
        name(clock_named(by, number)),
        clock({host.settings.region, host.settings.trusted_clock}, seed, host.links, *this, *this),
        host_(host) {
    clock.set_rights(std::bind_front(&Lent::has_right, this));
    clock.set_probe_head(encode(ClockMessage::kLentProbe, name));
  }

  void add(OpenFeed& feed) {
    feeds.push_back(&feed);
    if (carrier_ == nullptr) carrier_ = &feed;
  }
  void remove(OpenFeed& feed) {
    std::erase(feeds, &feed);
    std::erase_if(ways_, [&](const auto& way) { return way.second == &feed; });
    if (carrier_ == &feed) carrier_ = feeds.empty() ? nullptr : feeds.front();
  }

  void take_mail(LocalTime now, OpenFeed& feed) {
    FeedClock::Mail mail = feed.node.clock().take_mail();
    for (auto& [sender, report] : mail.reports) {
      if (report.timeline != name) continue;
      ways_[sender.id] = &feed;
      clock.handle_report(now, sender, std::move(report));
    }
    for (const Solution& solution : mail.solutions) clock.handle_solution(now, solution);
    if (mail.has_question && std::exchange(questioned_at_, now) != now) clock.question(now);
  }

  void advance(LocalTime now) {
    ENSURE_IN_TESTS(std::ranges::count(feeds, carrier_) == 1,
                    "a lent clock is carried by one of its own feeds");
    if (fitness(now, *carrier_) < kBestFitness) {
      for (OpenFeed* feed : feeds) {
        if (fitness(now, *feed) > fitness(now, *carrier_)) carrier_ = feed;
      }
    }
    FeedClock& carried = carrier_->node.clock();
    if (is_of_lender(*carrier_))
      clock.handle_utc_offset(carrier_->node.signed_epoch()->beacon.body.utc_offset +
                              carried.offset());
    clock.set_membership(carried.membership());
    clock.set_leading(now, is_of_lender(*carrier_) && carried.is_leading());
    clock.advance(now);
    const std::uint64_t bytes = clock.traffic_bytes();
    carried.count_traffic(bytes - std::exchange(counted_bytes_, bytes));
  }

  void handle_probe(LocalTime now, LocalTime arrived, const Peer& from, Path path, ByteView message,
                    const ClockProbe& probe) {
    // An edge is not told of another's rights, but only one that has had a feed knows this name.
    const bool is_fellow =
        from.role() == Role::kEdge && host_.links.credentials().certificate.role == Role::kEdge;
    const auto admits = [&](const OpenFeed* feed) { return feed->view.admits(now, from); };
    if (!is_fellow && std::ranges::none_of(feeds, admits)) return;
    // A crowd's probes alone can fill a processor.
    const auto leaves_out = [&](OpenFeed* feed) {
      return feed->node.fanout().leaves_out(now, path);
    };
    if (from.role() == Role::kEdge && now > arrived + kProbeIsLateAfter &&
        std::ranges::all_of(feeds, leaves_out))
      return;
    carrier_->node.clock().count_traffic(wire_bytes(message));
    clock.handle_probe(now, arrived, from, path, probe);
  }

  const NodeId lender;
  const std::uint32_t serial;
  const TimelineId name;
  NodeClock clock;
  /// Never empty.
  std::vector<OpenFeed*> feeds;
  /// The copy that this source has made of it, to lead one of those, and when.
  std::pair<std::uint32_t, LocalTime> copy{0, kLongAgo};

 private:
  static constexpr int kBestFitness = 4;

  [[nodiscard]] bool is_of_lender(OpenFeed& feed) const {
    const Certificate* source = feed.node.router().leader();
    return source != nullptr && source->id() == lender;
  }

  /// To carry this node's reports.
  [[nodiscard]] int fitness(LocalTime now, OpenFeed& feed) const {
    if (!is_of_lender(feed)) return 0;
    if (feed.node.clock().is_leading()) return kBestFitness;
    if (!feed.node.router().parent()) return 1;
    // A source that leads any of the feeds solves the clock.
    const bool is_lender = lender == host_.links.credentials().certificate.id();
    return now > feed.node.beacon_rose_at() + 1s ? 2 : is_lender ? 3 : kBestFitness;
  }

  // The solver calls it beside the feeds' jobs, so it reads only what is the host's.
  [[nodiscard]] bool has_right(LocalTime now, NodeId edge) const {
    const auto allows = [&](const OpenFeed* feed) {
      return host_.control.rights().allows(edge, feed->view.feed(),
                                           host_.dates.best(now, feed->id()));
    };
    const auto way = ways_.find(edge);
    return (way != ways_.end() && allows(way->second)) || std::ranges::any_of(feeds, allows);
  }

  void send_to_source(LocalTime now, ByteView message) override {
    if (is_of_lender(*carrier_)) carrier_->node.router().send_to_source(now, message);
  }
  void send_from_source(LocalTime now, NodeId to, ByteView message) override {
    if (const auto way = ways_.find(to); way != ways_.end())
      way->second->node.router().send_from_source(now, to, message);
  }
  [[nodiscard]] std::optional<NodeId> parent() const override {
    return carrier_->node.router().parent();
  }
  [[nodiscard]] const Certificate* leader() const override {
    return carrier_->node.router().leader();
  }
  [[nodiscard]] const std::vector<Server>& servers() const override {
    return carrier_->node.router().servers();
  }
  void report(Event event) override {
    for (OpenFeed* feed : feeds) feed->node.clock().events().report(event);
  }

  const OpenFeed::Shared& host_;
  OpenFeed* carrier_ = nullptr;
  /// At the lender, the feed by which each node last reported.
  std::unordered_map<NodeId, OpenFeed*> ways_;
  LocalTime questioned_at_ = kLongAgo;
  std::uint64_t counted_bytes_ = 0;
};

LentClocks::LentClocks(const OpenFeed::Shared& host, const OpenFeeds& feeds, std::uint64_t seed)
    : host_(host), feeds_(feeds), random_(seed) {}

LentClocks::~LentClocks() = default;

LentClocks::Lent* LentClocks::lent_to(OpenFeed& feed) const {
  const auto found = filed_.find(&feed);
  return found != filed_.end() ? found->second : nullptr;
}

void LentClocks::conclude(LocalTime now, OpenFeed& feed) {
  const FeedClock& clock = feed.node.clock();
  // Its job may have taken a copy.
  if (!clock.borrowed()) refile(now, feed, nullptr);
  if (Lent* lent = lent_to(feed)) lent->take_mail(now, feed);
  clock.is_leading() ? lend(now, feed) : follow_beacon(now, feed);
}

void LentClocks::follow_beacon(LocalTime now, OpenFeed& feed) {
  FeedClock& clock = feed.node.clock();
  const SignedEpoch* epoch = feed.node.signed_epoch();
  if (epoch == nullptr || epoch->timeline() != clock.timeline()) return;
  const std::optional<ClockLoan>& loan = epoch->beacon.body.loan;
  if (!loan) {
    clock.keep_own(now);
    return refile(now, feed, nullptr);
  }
  const NodeId lender = epoch->epoch_start.body.source.id();
  const auto& borrowed = clock.borrowed();
  if (!loan->names_clock() || (borrowed && borrowed->lender == lender && borrowed->loan == *loan))
    return;
  // The clock that it has will hold for many seconds, in which the other can lock.
  const auto held = clocks_.find(clock_named(lender, loan->serial));
  if (held != clocks_.end() && clock.locked(now) && !held->second->clock.locked(now)) return;
  move(now, feed, lender, *loan);
}

void LentClocks::lend(LocalTime now, OpenFeed& feed) {
  FeedClock& clock = feed.node.clock();
  Lent* lent = lent_to(feed);
  if (clock.old_nodes().are_present(now)) {
    clock.keep_own(now);
    return refile(now, feed, nullptr);
  }
  if (lent != nullptr && lent->lender != self()) return take_over_clock(now, feed, *lent);
  if (feeds_.size() == 1 || !clock.locked(now)) return;

  const bool is_unused = now < clock.founded_at() + kUnusedFor;
  const Duration led = is_unused ? kForever : now - clock.led_since();
  Lent* target = home();
  if (target == nullptr) {
    if (lent == nullptr && led >= OldNodes::kShowWithin) move(now, feed, self(), {new_serial()});
  } else if (target != lent && led >= kSettlesWithin && target->clock.locked(now)) {
    const Duration offset =
        clock.offset() + offset_of(clock.clock(), now) - offset_of(target->clock, now);
    move(now, feed, self(), {target->serial, offset});
  }
}

void LentClocks::take_over_clock(LocalTime now, OpenFeed& feed, Lent& last) {
  if (now >= last.copy.second + kCopyIsLevelFor ||
      !clocks_.contains(clock_named(self(), last.copy.first)))
    last.copy = {new_serial(), now};
  move(now, feed, self(), {last.copy.first, feed.node.clock().offset()});
}

LentClocks::Lent* LentClocks::home() const {
  const auto is_led = [](OpenFeed* feed) { return feed->node.clock().is_leading(); };
  Lent* best = nullptr;
  for (const auto& [name, lent] : clocks_) {
    if (lent->lender == self() && (best == nullptr || lent->feeds.size() > best->feeds.size()) &&
        std::ranges::any_of(lent->feeds, is_led))
      best = lent.get();
  }
  return best;
}

std::uint32_t LentClocks::new_serial() {
  return std::max(static_cast<std::uint32_t>(random_.next()), 1U);
}

void LentClocks::move(LocalTime now, OpenFeed& feed, NodeId lender, const ClockLoan& loan) {
  FeedClock& clock = feed.node.clock();
  std::unique_ptr<Lent>& lent = clocks_[clock_named(lender, loan.serial)];
  if (!lent) {
    lent = std::make_unique<Lent>(host_, lender, loan.serial, random_.next());
    lent->clock.go_on_from(now, clock.clock(), lent->name, clock.offset() - loan.offset);
    if (closed_ && closed_->timeline == lent->name) lent->clock.recall(*closed_);
  }
  clock.borrow(now, {&lent->clock, lender, loan});
  refile(now, feed, lent.get());
}

void LentClocks::refile(LocalTime now, OpenFeed& feed, Lent* to) {
  Lent* from = lent_to(feed);
  if (from == to) return;
  if (to != nullptr) {
    to->add(feed);
    filed_[&feed] = to;
  } else {
    filed_.erase(&feed);
  }
  if (from == nullptr) return;
  from->remove(feed);
  if (!from->feeds.empty()) return;
  closed_ = from->clock.save(now);
  std::erase(solving_, from);
  clocks_.erase(TimelineId{from->name});
}

void LentClocks::feed_closing(LocalTime now, OpenFeed& feed) { refile(now, feed, nullptr); }

void LentClocks::peer_up(LocalTime now, const Peer& peer) {
  for (const auto& [name, lent] : clocks_) lent->clock.peer_up(now, peer);
}

void LentClocks::handle_probe(LocalTime now, LocalTime arrived, const Peer& from, Path path,
                              ByteView message) {
  Reader reader(message.subspan(1));
  const auto lent = clocks_.find(reader.take<TimelineId>());
  if (lent == clocks_.end()) return;
  if (const auto probe = parse<ClockProbe>(ClockMessage::kProbe, reader.rest()))
    lent->second->handle_probe(now, arrived, from, path, message, *probe);
}

void LentClocks::handle_date(LocalTime now, UtcTime date) {
  for (const auto& [name, lent] : clocks_) lent->clock.handle_date(now, date);
}

void LentClocks::handle_suspension(LocalTime now) {
  closed_.reset();
  for (const auto& [name, lent] : clocks_) lent->clock.handle_suspension(now);
}

size_t LentClocks::advance(LocalTime now) {
  solving_.clear();
  for (const auto& [name, lent] : clocks_) {
    lent->advance(now);
    if (lent->clock.has_work_to_solve(now)) solving_.push_back(lent.get());
  }
  return solving_.size();
}

void LentClocks::solve(LocalTime now, size_t number) { solving_[number]->clock.solve(now); }

void LentClocks::send_solutions(LocalTime now) {
  for (Lent* lent : solving_) lent->clock.send_solutions(now);
}

}  // namespace lockstep
