#include "app/doctor/commands.h"

#include <fmt/format.h>
#include <poll.h>

#include <CLI/Error.hpp>
#include <fstream>
#include <future>

#include "app/config/applied_plan.h"
#include "app/console/local_socket.h"
#include "app/doctor/diagnosis.h"
#include "app/keys/key_file.h"
#include "core/base/codec.h"
#include "os/net/os_clock.h"
#include "os/net/scheduling.h"
#include "os/net/segmentation.h"
#include "os/net/udp_receiver.h"
#include "os/net/udp_sender.h"

namespace lockstep {
namespace {

TimerDelay measure_timer(bool realtime) {
  constexpr size_t kSleeps = 600;
  tighten_timers();
  // Below playout's priority, so that a running edge still comes first.
  TimerDelay result{.realtime = realtime && raise_priority(Priority::kForwarding)};
  std::vector<Duration> delays;
  while (delays.size() < kSleeps) {
    const LocalTime due = local_now() + 4ms;
    sleep_until(due);
    delays.push_back(local_now() - due);
  }
  std::ranges::sort(delays);
  result.typical = delays[kSleeps / 2];
  result.worst = delays.back();
  return result;
}

/// A port of the doctor's own, on the node's address, so that the node keeps all of its packets.
class VisitorPort final : public DatagramSink {
 public:
  explicit VisitorPort(const Config& config)
      : socket_(Address{config.listen.ip, 0}), lines_(places_of(config.lines)) {}

  MutableBytes add_datagram(LineIndex line, const Address& to, size_t size) override {
    if (const auto origin = lines_.origin(line, to)) return sender_.add(to, size, *origin);
    discarded_.resize(size);
    return discarded_;
  }
  [[nodiscard]] int buffer_bytes() const { return socket_.buffer_bytes(); }

  void run(Survey& survey) {
    for (LocalTime next_step = local_now(); !survey.done();) {
      while (const ReceivedDatagram* datagram = receiver_.next()) {
        survey.handle_datagram(local_now(), datagram->arrived, lines_.line_of(datagram->to),
                               datagram->from, datagram->bytes);
      }
      if (const LocalTime now = local_now(); now >= next_step) {
        survey.advance(now);
        next_step = now + Survey::kStep;
      }
      sender_.flush();
      pollfd readable{.fd = socket_.descriptor(), .events = POLLIN};
      const timespec timeout = to_timespec(std::max<Duration>(next_step - local_now(), 0ns));
      ppoll(&readable, 1, &timeout, nullptr);
    }
  }

 private:
  UdpSocket socket_;
  UdpReceiver receiver_{socket_};
  UdpSender sender_{socket_};
  LocalLines lines_;
  Bytes discarded_;
};

/// Runs `step`, and notes its failure so that the other checks go on.
void attempt(Facts& facts, const std::function<void()>& step) {
  try {
    step();
  } catch (const std::runtime_error& error) {
    facts.failures.emplace_back(error.what());
  }
}

void look_at_node(const Config& config, Facts& facts) {
  try {
    facts.running =
        decode_body<Description>(bytes_of(ask_node(config.state_dir, {.verb = Verb::kDescribe})));
  } catch (const NotRunning&) {
    const UdpSocket trial(config.listen);
  }
}

std::optional<int> plain_socket_buffer_bytes() {
  int receiving = 0;
  int sending = 0;
  const bool known = (std::ifstream("/proc/sys/net/core/rmem_max") >> receiving) &&
                     (std::ifstream("/proc/sys/net/core/wmem_max") >> sending);
  return known ? std::optional(std::min(receiving, sending)) : std::nullopt;
}

/// The addresses of each name in the join list.
using Names = std::vector<std::vector<Address>>;

/// A name needs only one address that answers: the others may be of a family that this host lacks.
void drop_spare_addresses(const Names& names, const Survey& survey, std::vector<Visit>& visits) {
  for (const std::vector<Address>& addresses : names) {
    if (std::ranges::none_of(addresses, std::bind_front(&Survey::answers, &survey))) continue;
    std::erase_if(visits, [&](const Visit& visit) {
      return !visit.certificate && !visit.listed &&
             std::ranges::count(addresses, visit.address) > 0;
    });
  }
}

/// Where to start: the join list, and a running relay or source itself, which knows the rest.
std::vector<Address> first_addresses(const Config& config, const Names& names, const Facts& facts) {
  std::vector<Address> addresses;
  for (const auto& some : names) std::ranges::copy(some, std::back_inserter(addresses));
  if (facts.running && config.role() != Role::kEdge) {
    const bool any = config.listen.ip == Address{}.ip || config.listen.ip == Address::v4(0, 0).ip;
    addresses.push_back(any ? Address::v4(INADDR_LOOPBACK, config.listen.port) : config.listen);
  }
  return addresses;
}

Facts gather(const Config& config) {
  std::future<TimerDelay> timer = std::async(std::launch::async, measure_timer, config.realtime);
  Facts facts{.certificate = config.credentials.certificate,
              .settings = config.node,
              .feed = config.feeds.empty() ? FeedSettings{} : config.feeds.front().settings,
              .host_date = utc_now(),
              .may_use_tcp = !config.tunnels.targets.empty()};
  facts.host_date_offset = facts.host_date.time_since_epoch() - local_now().time_since_epoch();
  for (const FeedConfig& feed :
       config.role() == Role::kRelay ? std::span<const FeedConfig>() : std::span(config.feeds)) {
    facts.feeds.push_back(feed.settings.name.empty() ? facts.certificate.feed : feed.settings.name);
  }
  attempt(facts, [&] { look_at_node(config, facts); });
  Names names;
  for (const HostPort& place : config.join)
    attempt(facts, [&] { names.push_back(resolve(place)); });
  const std::vector<Address> addresses = first_addresses(config, names, facts);

  VisitorPort port(config);
  facts.socket_buffer_bytes = port.buffer_bytes();
  facts.plain_socket_buffer_bytes = plain_socket_buffer_bytes();
  facts.cards_that_do_not_segment = cards_that_do_not_segment();
  Survey survey(config.credentials, random_seed(), port, addresses, local_now(), config.node.lines,
                facts.feeds.empty() ? std::vector<std::string>{""} : facts.feeds);
  port.run(survey);
  facts.visits = survey.visits();
  drop_spare_addresses(names, survey, facts.visits);
  std::ranges::copy(survey.refusals(), std::back_inserter(facts.failures));
  facts.timer = timer.get();
  return facts;
}

}  // namespace

void run_doctor(const std::string& file) {
  const Config config = read_running_config(file);
  fmt::print("Trying the network from {} {}; this takes a few seconds.\n\n",
             to_string(config.role()), config.name());
  std::fflush(stdout);
  constexpr std::array<std::string_view, 4> kLabels{"ok", "unknown", "RISK", "BROKEN"};
  constexpr std::array<std::string_view, 4> kConclusions{
      "Nothing was found that would break the promises.",
      "Nothing was found that would break the promises, but not all could be checked.",
      "The feed would play, but what is marked RISK could break the promises.",
      "What is marked BROKEN would break the promises."};
  size_t worst = 0;
  for (const Finding& finding : diagnose(gather(config))) {
    const auto verdict = static_cast<size_t>(finding.verdict);
    fmt::print("{:<7} {:<9} {}\n", kLabels.at(verdict), finding.topic, finding.text);
    worst = std::max(worst, verdict);
  }
  fmt::print("\n{}\n", kConclusions.at(worst));
  if (worst == static_cast<size_t>(Verdict::kBroken)) throw CLI::RuntimeError(1);
}

}  // namespace lockstep
