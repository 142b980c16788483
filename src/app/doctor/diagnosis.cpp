#include "app/doctor/examination.h"
#include "core/node/line_verdict.h"

namespace lockstep {
namespace {

constexpr int kDefaultFeedBps = 8'000'000;

}  // namespace

Examination::Examination(const Facts& facts) : facts_(facts), latency_(facts.feed.latency) {
  for (const Visit& visit : facts.visits) {
    if (!visit.reached()) continue;
    reached_.push_back(&visit);
    feed_bps_ = std::max(feed_bps_, visit.description->feed_bps);
    if (visit.description->latency > 0ns) latency_ = visit.description->latency;
  }
  std::ranges::sort(reached_, {}, &Visit::round_trip);
  std::ranges::copy_if(reached_, std::back_inserter(others_),
                       [this](const Visit* visit) { return !is_self(*visit); });
  if (!(feed_bps_ > 0)) feed_bps_ = kDefaultFeedBps;
}

std::vector<Finding> Examination::run() && {
  for (const std::string& failure : facts_.failures) say(kBroken, "set-up", "{}", failure);
  check_key();
  check_buffers();
  if (role() == Role::kRelay) check_cards();
  check_timer();
  check_reach();
  check_lines();
  check_packet_size();
  if (role() != Role::kSource) check_feeds();
  check_clock();
  check_downlink();
  check_capacity();
  if (facts_.running) {
    for (const std::string& trouble : facts_.running->troubles)
      say(tells_of_thin_line(trouble) ? kBroken : kRisk, "node", "{}", trouble);
  }
  return std::move(findings_);
}

const Visit* Examination::date_reference() const {
  const auto found = std::ranges::find_if(
      reached_, [](const Visit* visit) { return visit->date_offset.has_value(); });
  return found == reached_.end() ? nullptr : *found;
}

void Examination::check_feeds() {
  if (facts_.feeds.size() < 2) return check_parents();
  for (const std::string& feed : facts_.feeds) {
    Facts one = facts_;
    for (Visit& visit : one.visits) {
      std::tie(visit.description, visit.feed_age) = visit.feeds[feed];
    }
    Examination part(one);
    part.check_parents();
    for (const Finding& finding : part.findings_)
      say(finding.verdict, finding.topic, "{}: {}", feed, finding.text);
  }
}

std::vector<Finding> diagnose(const Facts& facts) { return Examination(facts).run(); }

}  // namespace lockstep
