#pragma once

// A set of whole nodes that runs for days in virtual time, whose machines keep their disks. It
// watches for two signers at every step.

#include <fmt/format.h>

#include "core/control/control.h"
#include "core/node/voting.h"
#include "core/ts/test_stream.h"
#include "lab/virtual/test_node.h"

namespace lockstep::test::seasons {

inline constexpr Duration kPicture = 40ms;

struct Encoder {
  Encoder(std::uint64_t seed, std::chrono::seconds first_stamp)
      : stream({.first_dts = first_stamp.count() * ts::kTicksPerSecond,
                .frame_ticks = ts::kTicksPerSecond / 25,
                .picture_bytes = 300,
                .keyframe_bytes = 600,
                .keyframe_every = 12,
                .seed = seed}) {}
  const Bytes& frame(size_t number) {
    while (frames.size() <= number)
      made.insert(digest_of(frames.emplace_back(stream.next_frame())));
    return frames[number];
  }

  ts::TestStream stream;
  std::deque<Bytes> frames;
  std::set<Digest> made;
};

class Set;
struct Machine;

class Program final : public TestNode {
 public:
  Program(Set& set, Machine& machine);

  [[nodiscard]] const Lease& lease() const { return node.feed()->voting().lease(); }
  [[nodiscard]] const LeasePapers& papers() const { return node.feed()->voting().papers(); }
  [[nodiscard]] bool holds_lease() const {
    return lease().last_call() != nullptr && lease().horizon(network.now);
  }

 private:
  LocalTime read_input(LocalTime now) override;
  void play(const std::string& feed, const FramePtr& frame) override;

  Set& set_;
  Machine& machine_;
  size_t next_;
};

struct Machine {
  [[nodiscard]] Credentials credentials() const { return test_credentials(name, role, issued); }

  std::string name;
  Role role = Role::kEdge;
  Address address;
  UtcTime issued = kTestDate;
  Encoder* encoder = nullptr;
  Bytes memory;
  /// Of a source: the highest of its rolls.
  std::uint32_t version = 0;
  bool takes = false;
  int played = 0;
  std::unique_ptr<Program> program;
};

class Set {
 public:
  explicit Set(std::uint64_t seed) : network(seed) {
    network.tamper = [this](const Datagram& sent) {
      return far_side.contains(sent.from) == far_side.contains(sent.to) && sent.to != deaf &&
             sent.from != mute;
    };
  }

  Machine& add(const std::string& name, Role role) {
    Machine& added = machines.emplace_back(name, role, network.new_address());
    (role == Role::kSource ? sources : role == Role::kRelay ? relays : edges).push_back(&added);
    return added;
  }
  void start(Machine& machine) {
    if (machine.program) return;
    machine.program = std::make_unique<Program>(*this, machine);
    tell(machine);
  }
  static void stop(Machine& machine) {
    if (!machine.program) return;
    machine.memory = machine.program->node.take_unsaved_memory().value_or(machine.memory);
    machine.program.reset();
  }
  static void lose_disk(Machine& machine) {
    stop(machine);
    machine.memory.clear();
    machine.version = 0;
  }
  void set_takes(Machine& edge, bool takes) const {
    edge.takes = takes;
    if (edge.program)
      edge.program->node.set_feeds(network.now, std::vector<FeedSettings>(takes ? 1 : 0));
  }
  /// Gives every host that runs its list of servers anew, and that.
  void revoke(const ControlRecord& revocation) {
    revocations_.push_back(revocation);
    for (Machine& machine : machines) tell(machine);
  }

  void note(const std::string& what) {
    story += fmt::format("{:6.1f} {}\n", to_seconds(network.now - began), what);
  }
  /// Keeps the first.
  void breach(const std::string& what) {
    if (broken.empty()) note(broken = what);
  }
  void check_source(Machine& source) {
    if (source.program->papers().version() < source.version) breach("a roll's version fell");
    source.version = source.program->papers().version();
    const auto holds = [](const Machine* one) {
      return one->program && one->program->holds_lease();
    };
    if (std::ranges::count_if(sources, holds) > 1) breach("two sources hold the lease");
  }
  void check_aired(UtcTime capture, const Digest& frame) {
    for (const Encoder& encoder : encoders) {
      if (!encoder.made.contains(frame)) continue;
      for (auto near = aired_.lower_bound(capture - (kPicture / 2));
           near != aired_.end() && near->first <= capture + (kPicture / 2); ++near) {
        if (near->second != &encoder) breach("two encoders aired for one moment");
      }
      aired_.emplace(capture, &encoder);
    }
  }
  [[nodiscard]] std::string logs() const {
    std::string all;
    for (const Machine& machine : machines) {
      if (machine.program) all += fmt::format("== {}\n{}", machine.name, machine.program->log());
    }
    return all;
  }

  TestNetwork network;
  const LocalTime began = network.now;
  std::array<Encoder, 2> encoders{Encoder(1, 10s), Encoder(2, 2h)};
  std::deque<Machine> machines;
  /// Those that belong to the set now.
  std::vector<Machine*> sources;
  std::vector<Machine*> relays;
  std::vector<Machine*> edges;
  std::set<Address> far_side;
  std::optional<Address> deaf;
  std::optional<Address> mute;
  std::string story;
  std::string broken;

 private:
  /// What its files say.
  void tell(Machine& machine) {
    if (!machine.program) return;
    std::vector<Address> servers;
    for (const auto* group : {&relays, &sources}) {
      for (const Machine* server : *group) {
        if (server != &machine) servers.push_back(server->address);
      }
    }
    machine.program->node.set_join(servers);
    for (const ControlRecord& revocation : revocations_) {
      if (revocation.subject != machine.name || revocation.version < machine.issued)
        machine.program->node.control().issue(network.now, revocation);
    }
  }

  std::vector<ControlRecord> revocations_;
  std::map<UtcTime, const Encoder*> aired_;
};

inline Program::Program(Set& set, Machine& machine)
    : TestNode(set.network, machine.address,
               {.settings = {.region = "here"},
                .credentials = machine.credentials(),
                .seed = digest_of(encode(set.network.random.next()))}),
      set_(set),
      machine_(machine),
      next_(((set.network.now - set.began) / kPicture) + 1) {
  node.restore_memory(machine.memory);
  if (machine.role == Role::kSource || machine.takes)
    node.set_feeds(network.now, {{.standby = machine.name == "standby"}});
}

inline LocalTime Program::read_input(LocalTime now) {
  if (machine_.role != Role::kSource) return kNever;
  const auto due = [this] { return set_.began + (static_cast<std::int64_t>(next_) * kPicture); };
  for (; due() <= now; ++next_) {
    node.feed()->input().handle_bytes(now, now, machine_.encoder->frame(next_));
    set_.check_source(machine_);
  }
  return due();
}

inline void Program::play(const std::string& /*feed*/, const FramePtr& frame) {
  ++machine_.played;
  set_.check_aired(frame->capture_utc, digest_of(frame->bytes));
}

}  // namespace lockstep::test::seasons
