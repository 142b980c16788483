#include "app/program/content_checks.h"

#include "os/net/throttling.h"

namespace lockstep {
namespace {

constexpr Duration kBetweenSamples = 500ms;
/// The pause grows fourfold with each failure in a row, up to this one.
constexpr int kMostFailures = 4;
/// One may be the doing of a damaged sample.
constexpr int kFailuresToTell = 2;
constexpr Duration kStaleAfter = 1min;
/// Even idle time counts against a quota, and when that is spent the kernel stops the node too.
constexpr double kLeastQuota = 4;

}  // namespace

void ContentChecks::review(LocalTime now, const std::string& name, ContentSampler& sampler,
                           bool is_on_air, HostStatus& status) {
  Feed& feed = feeds_.try_emplace(name, log_, name).first->second;
  feed.reviewed_at = now;
  if (is_done(look_)) take_look(now);
  if (now >= feed.sample_from) feed.waiting = sampler.poll();
  if (feed.waiting) feed.sample_from = kNever;
  if (feed.waiting && !look_.valid()) decode_oldest(now);

  const bool is_stale = now > feed.seen_at + kStaleAfter;
  if (is_stale) feed.thumbnail.reset();
  if (is_stale || !is_on_air) feed.judge.forget();
  std::ranges::move(feed.judge.troubles(), std::back_inserter(status.troubles));
  status.thumbnail = feed.thumbnail;
}

void ContentChecks::decode_oldest(LocalTime now) {
  std::erase_if(feeds_, [now](auto& one) { return now > one.second.reviewed_at + kStaleAfter; });
  auto& [name, feed] = *std::ranges::min_element(feeds_, {}, [](const auto& one) {
    return one.second.waiting ? one.second.waiting->taken_at : kNever;
  });
  decoding_ = name;
  look_ = helpers_.run([sample = std::exchange(feed.waiting, {}).value()] {
    if (processor_quota() < kLeastQuota)
      throw std::runtime_error("this node's CPU quota is under four cores");
    return decode_sample(sample);
  });
}

void ContentChecks::Feed::note_undecoded(const std::vector<ts::Pid>& tracks) {
  std::map<ts::Pid, int> before = std::exchange(track_failures, {});
  for (const ts::Pid pid : tracks) {
    track_failures[pid] = std::min(before[pid] + 1, kMostFailures);
    if (track_failures[pid] != kFailuresToTell) continue;
    events.report(
        {Severity::kInfo, "content_unchecked",
         "the input's PID " + std::to_string(pid) + " is not checked: ffmpeg cannot decode it"});
  }
}

void ContentChecks::take_look(LocalTime now) {
  std::future<SampleLook> done = std::move(look_);
  const auto found = feeds_.find(decoding_);
  if (found == feeds_.end()) return;
  Feed& feed = found->second;
  try {
    SampleLook look = done.get();
    feed.failures = 0;
    feed.note_undecoded(look.undecoded);
    feed.seen_at = look.decoded.taken_at;
    look.is_slate ? feed.judge.forget() : feed.judge.add(look.decoded);
    const auto number = static_cast<std::uint64_t>(feed.seen_at.time_since_epoch() / 1ms);
    feed.thumbnail = look.jpeg.empty()
                         ? nullptr
                         : std::make_shared<Thumbnail>(Thumbnail{std::move(look.jpeg), number});
  } catch (const std::runtime_error& error) {
    feed.failures = std::min(feed.failures + 1, kMostFailures);
    if (feed.failures == kFailuresToTell) {
      feed.events.report(
          {Severity::kInfo, "content_unchecked",
           std::string("the input's pictures and sound are not checked: ") + error.what()});
    }
  }
  feed.sample_from = now + (kBetweenSamples * (1 << (2 * feed.failures)));
}

}  // namespace lockstep
