#include "app/program/runtime.h"

#include <fmt/core.h>

#include <algorithm>
#include <csignal>

#include "app/keys/key_file.h"
#include "os/http/loop.h"
#include "os/io/srt_peers.h"
#include "os/net/os_clock.h"
#include "os/net/scheduling.h"
#include "os/net/throttling.h"

namespace lockstep {
namespace {

constexpr Duration kChoresEvery = 250ms;
// How long one turn may spend on arrivals.
constexpr Duration kShortestReceive = 250us;
constexpr Duration kUsualReceive = 2ms;
constexpr Duration kLongestReceive = 100ms;
constexpr int kReceivingPerSending = 2;
/// Reading arrivals takes about one part in so many of that. The rest comes later, in the jobs.
constexpr int kPartsOfReceiving = 3;
/// Much of a turn's cost is the same however little it has to do. So a server whose turns take over
/// a third of its time rests between them, though only as long as no child can notice.
constexpr int kPeriodPerTurn = 3;
constexpr Duration kLongestPeriod = 4ms;
/// A relay stops after this even if some child has nowhere else to go.
constexpr Duration kLongestDrain = 10s;
/// At a stop. A slow disk must still get the record.
constexpr Duration kLongestSaving = 8s;
constexpr Duration kLongestClosing = 2s;

/// Of the threads that carry feeds, unless the node's file wants none.
std::optional<Priority> priority_of(const Config& config) {
  if (!config.realtime) return std::nullopt;
  return config.role() == Role::kEdge ? Priority::kPlayout : Priority::kForwarding;
}

}  // namespace

Runtime::Runtime(Config config, AppliedPlan& applied, const Signals& signals, ExitTimer& exit_timer,
                 const Upgrades& upgrades, EventSink& log)
    : config_(std::move(config)),
      signals_(signals),
      handover_(upgrades.handover),
      takeover_(upgrades.takeover),
      log_(log),
      port_(config_.listen, config_.role(), places_of(config_.lines), log),
      ends_(config_, helpers_, log),
      host_(config_.node, config_.credentials, random_seed(), *this, local_now()),
      address_book_(mailbox_, log, host_, config_),
      line_watch_(mailbox_, log, port_, host_.links(), config_.lines),
      closing_ends_(exit_timer, kLongestClosing, "an input or output"),
      operations_(config_.status, config_.state_dir, host_, log),
      console_(
          config_, host_, helpers_, log,
          {.reload = std::bind_front(&Runtime::reload, this),
           .drain = std::bind_front(&Runtime::drain, this),
           .upgrade = std::bind_front(&Runtime::upgrade, this),
           .restore_receivers = std::bind_front(&FeedEnds::restore_receivers, &ends_),
           .take_unsaved_receivers = std::bind_front(&FeedEnds::take_unsaved_receivers, &ends_),
           .restore_senders = io::restore_srt_peers,
           .take_unsaved_senders = io::take_unsaved_srt_peers},
          upgrades.checked_log),
      plan_(applied, config_, host_, helpers_, log),
      saving_state_(exit_timer, kLongestSaving, "the disk of its state folder"),
      jobs_(config_.threads.value_or(default_job_threads()), priority_of(config_), watchdog_,
            end_stuck_node) {
  if (config_.tcp_listen) port_.listen_tcp(*config_.tcp_listen);
  if (!upgrades.state.empty()) host_.take_over(local_now(), utc_now(), upgrades.state);
  host_.handle_date(local_now(), utc_now());
  console_.take_signed_files(local_now(), config_);
  instruct_host(config_);
  if (takeover_.is_under_way()) ends_.take_inputs_over(host_);
}

void Runtime::instruct_host(const Config& config) {
  std::vector<FeedSettings> feeds;
  feeds.reserve(config.feeds.size());
  for (const FeedConfig& feed : config.feeds) {
    if (!config.has_no_use_for(feed)) feeds.push_back(feed.settings);
  }
  host_.set_feeds(local_now(), std::move(feeds));
  host_.set_priority(config.priority);
  port_.set_tunnels(config.tunnels, helpers_);
}

HostStatus Runtime::review_content(const std::string& feed) {
  const LocalTime now = local_now();
  io::ContentWatch& content = ends_.content(feed);
  content.review(now, [&] {
    return !host_.control().decisions()->is_off_air(feed, host_.rights_date(now, feed));
  });
  HostStatus status{.streams = content.streams()};
  if (const auto& trouble = content.trouble()) status.troubles.push_back(*trouble);
  if (config_.status.checks_content)
    content_checks_.review(now, feed, content.sampler(), content.was_on_air(), status);
  return status;
}

void Runtime::feed_opened(LocalTime now, Node& node) {
  DestinationReaders readers;
  if (config_.role() == Role::kEdge) {
    Destinations& destinations = ends_.destinations(node.feed());
    const UtcTime just_before = host_.rights_date(now, node.feed()) - Rights::Match::kLead;
    destinations.open(!host_.control().rights().allows(node_id(key_name(config_.name())),
                                                       node.feed(), just_before));
    readers = {
        .status = std::bind_front(&Destinations::status, &destinations),
        .take_deliveries = [this, feed = node.feed()] { return ends_.take_deliveries(feed); },
        .set_rights =
            [this, &destinations, feed = node.feed()](TakersRights rights) {
              rights.freshness = host_.control().freshness(local_now());
              destinations.set_rights(
                  std::move(rights), ends_.takers().selections_of(feed, host_.control().decisions(),
                                                                  key_name(config_.name())));
            }};
  } else if (config_.role() == Role::kSource) {
    readers.status = std::bind_front(&Runtime::review_content, this, node.feed());
  }
  readers.status = [this, read_ends = std::move(readers.status)] {
    HostStatus status = read_ends ? read_ends() : HostStatus{};
    std::ranges::move(host_troubles_.current(local_now()), std::back_inserter(status.troubles));
    std::ranges::move(plan_.troubles(local_now()), std::back_inserter(status.troubles));
    status.is_on_tcp = port_.is_on_tcp();
    if (const auto& trouble = record_upkeep_.trouble()) status.troubles.push_back(*trouble);
    if (console_.fails_to_store())
      status.troubles.emplace_back("this host cannot store its state, and its log says why");
    return status;
  };
  operations_.feed_opened(now, node, std::move(readers));
}

void Runtime::feed_closing(LocalTime now, Node& node) {
  operations_.feed_closing(now, node);
  if (config_.role() != Role::kEdge) return;
  Destinations& destinations = ends_.destinations(node.feed());
  if (host_.control().has_seen_match_out(node.feed(), host_.rights_date(now, node.feed()))) {
    destinations.finish(now);
  } else {
    destinations.close();
  }
}

LocalTime Runtime::run_jobs(LocalTime /*now*/, size_t count, const JobPool::Job& job) {
  jobs_.run(count, job, [this] { ends_.output_due(); });
  return jobs_ended_at_ = local_now();
}

LocalTime Runtime::read_input(LocalTime /*now*/, Node& node) {
  ends_.read_input(host_, node);
  return local_now();
}

void Runtime::run() {
  start();
  while (stop_at_ == kNever || (local_now() < stop_at_ && !host_.drained())) {
    watchdog_.check_in();
    take_turn();
    follow_upgrade(local_now());
    if (handover_.is_committed()) return play_out();
    wait();
  }
  // The as-run record must have what it played last.
  if (ends_.dismiss_backup()) take_turn();
  // A stop has the exit timer's limits.
  watchdog_.rest();
  host_.note_stop();
  operations_.stop(local_now());
  port_.leave();
  report({.name = "stopped", .message = config_.name() + " has stopped"});
}

void Runtime::start() {
  host_.control().work_aside(std::bind_front(&Runtime::work_on_decisions, this));
  suspended_ = time_suspended();
  tighten_timers();
  // A stalled interface takes a socket for each peer.
  raise_open_file_limit();
  ends_.keep_apart_from_backup();
  const std::optional<Priority> priority = priority_of(config_);
  const bool realtime = priority && raise_priority(*priority);
  const auto processors =
      static_cast<size_t>(std::min(static_cast<double>(usable_cores()), processor_quota()));
  port_.allow_threads(std::min(config_.threads.value_or(processors), processors), priority);
  const bool locked = config_.realtime && lock_memory();
  report({.name = "started",
          .message = fmt::format("{} {} of the set {}", to_string(config_.role()), config_.name(),
                                 config_.credentials.certificate.feed),
          .fields = {{"listen", port_.address().to_string()},
                     {"version", LOCKSTEP_VERSION},
                     {"pid", std::int64_t{getpid()}},
                     {"priority", realtime ? "real-time" : "normal"},
                     {"memory", locked ? "locked" : "unlocked"}}});
}

void Runtime::work_on_decisions(std::function<void()> work) {
  mailbox_.run_aside([this, work = std::move(work)]() -> Mailbox::Task {
    try {
      work();
    } catch (const std::exception&) {
      return [failure = std::current_exception()] { std::rethrow_exception(failure); };
    }
    return [this] { host_.control().finish_work(local_now()); };
  });
}

void Runtime::take_turn() {
  const bool is_server = config_.role() != Role::kEdge;
  const LocalTime start = local_now();
  const Duration had_core = is_server ? thread_time() : 0ns;
  if (const Duration slept = time_suspended(); std::exchange(suspended_, slept) != slept) {
    host_.handle_suspension(start);
  } else {
    ends_.output_due();
  }
  if (start >= chores_at_) {
    chores_at_ = start + kChoresEvery;
    const UtcTime date = utc_now();
    host_.handle_date(local_now(), date);
    port_.review(start);
    host_troubles_.tick(start, port_.take_drops());
    record_upkeep_.tick(start, config_, plan_.applied().records_kept.planned, host_.links());
    address_book_.tick(start);
    line_watch_.tick(start);
    ends_.tick(start, host_);
    operations_.note_output_states(ends_.output_states());
    console_.serve(local_now());
    follow_plan(start);
    remote_work_.serve(takeover_.is_under_way());
  }
  const bool busy = port_.receive(host_, end_of_receiving(start)) || input_ready_;
  ends_.output_due();
  const LocalTime received = local_now();
  console_.store_decisions(received);
  ends_.run_channel(host_, config_);
  host_.advance(received);
  port_.flush();
  // The feed's packets do not wait for the collector's.
  operations_.advance(jobs_ended_at_);
  port_.flush();
  const LocalTime end = local_now();
  const Duration sending = end - jobs_ended_at_;
  sending_time_ = std::max(sending_time_ * 7 / 8, sending);
  port_.note_turn(end, end - start);
  // An edge's turns are bounded, so only a stall makes one long.
  const Duration on_core = is_server ? thread_time() - had_core : 0ns;
  if (is_server) {
    // Receiving for longer than its share is a flood's doing, which no shedding of children cures.
    const Duration work =
        sending + std::min(jobs_ended_at_ - start, kReceivingPerSending * sending);
    const double own = to_seconds(on_core) / to_seconds(end - start + 1ns);
    // The sending thread's time counts in place of this one's, if it is the busier.
    Duration ran = from_seconds(to_seconds(work) * std::min(own, 1.0));
    ran += port_.senders_excess(ran);
    host_.note_busy(end, std::max(work, ran), std::max(work, ran) - ran);
  }
  // The time for which other programs kept this thread from waking is as lost as that of its work.
  const Duration length = end - std::min(start, wake_at_);
  host_.note_turn(end, length, length - on_core);
  if (is_server) rest_until_ = start + std::min(kPeriodPerTurn * (end - start), kLongestPeriod);
  // To stop listening costs a wake-up of its own, so it pays only while arrivals come thick.
  const bool is_thick = busy && start < std::exchange(heard_at_, start) + 2 * patience();
  listen_at_ = std::min(start + patience(), is_thick ? kNever : listen_at_);
}

Duration Runtime::patience() const { return std::min(host_.patience(), port_.patience()); }

LocalTime Runtime::end_of_receiving(LocalTime start) const {
  if (config_.role() == Role::kEdge) {
    const Duration until_due = host_.next_wake() - start;
    return start + (std::clamp(until_due, kShortestReceive, kUsualReceive) / kPartsOfReceiving);
  }
  // An overloaded server must not fall behind on arrivals: its children would find it deaf and ask
  // all the more. Sending less often only makes each send cheaper.
  return start + (std::clamp(kReceivingPerSending * sending_time_, kUsualReceive, kLongestReceive) /
                  kPartsOfReceiving);
}

void Runtime::wait() {
  const LocalTime now = local_now();
  const LocalTime rested = port_.behind() ? now : std::max(rest_until_, now);
  const LocalTime wake =
      std::min({host_.next_wake(), operations_.next_wake(now), console_.next_wake(now),
                now + kChoresEvery, stop_at_, rested < listen_at_ ? listen_at_ : kNever});
  const bool listening = rested >= listen_at_ && wake > rested + patience();
  wake_at_ = port_.behind() ? now : std::max(wake, rested);
  const timespec timeout = to_timespec(safe_sleep(wake_at_ - now));
  watched_ = {{.fd = signals_.descriptor(), .events = POLLIN},
              {.fd = mailbox_.descriptor(), .events = POLLIN}};
  port_.watch(watched_, listening);
  const size_t first_input = watched_.size();
  if (listening) ends_.watch_inputs(watched_);
  ppoll(watched_.data(), watched_.size(), &timeout, nullptr);
  const pollfd signals = watched_[0];
  const pollfd mailbox = watched_[1];
  input_ready_ = std::ranges::any_of(std::span(watched_).subspan(first_input), &pollfd::revents);
  if (mailbox.revents != 0) mailbox_.run_finished();
  if (signals.revents != 0) {
    while (const auto number = signals_.next()) handle_signal(*number);
  }
  // The rest is nearly always over by now. To take it first would cost each turn a second waking.
  sleep_until(rested);
}

void Runtime::handle_signal(int number) {
  if (number == SIGHUP) return reload([](bool /*done*/, std::string_view /*text*/) {});
  restarts_ = false;
  stop(local_now());
}

void Runtime::stop(LocalTime now) {
  if (config_.role() == Role::kRelay && stop_at_ == kNever) {
    report({.name = "stopping",
            .message = "handing the children over first; a second signal stops at once"});
    host_.drain(now);
    stop_at_ = now + kLongestDrain;
  } else {
    stop_at_ = now;
  }
}

RemoteWork::Hooks Runtime::hooks_for_remote_work() {
  return {.check_files =
              [this](const Reply& reply) {
                reload([reply](bool /*done*/, std::string_view text) {
                  reply(!text.starts_with(kNothingChanged), text);
                });
              },
          .restart =
              [this] {
                require_steady();
                restarts_ = true;
                stop(local_now());
              },
          .upgrade = std::bind_front(&Runtime::upgrade, this)};
}

void Runtime::drain(const Reply& reply) {
  if (config_.role() != Role::kRelay) {
    reply(false, "only a relay can be drained");
    return;
  }
  report({.name = "draining", .message = "handing the children over, and taking no more"});
  host_.drain(local_now());
  reply(true, "");
}

MutableBytes Runtime::add_datagram(LineIndex line, const Address& to, size_t size) {
  return port_.add_datagrams(line, to, size, 1);
}

MutableBytes Runtime::add_datagrams(LineIndex line, const Address& to, size_t size, size_t count) {
  return port_.add_datagrams(line, to, size, count);
}

void Runtime::report(Event event) { log_.report(std::move(event)); }

}  // namespace lockstep
