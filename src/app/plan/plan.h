#pragma once

// A plan is one file for a whole tournament: its hosts, feeds and rights.
//
// It knows only what lies between hosts: who publishes what, who calls whom, and who may watch. All
// else in a host's table is passed on to that host's file, and the node's own reader checks it
// there. So the two cannot disagree, and a new setting needs nothing here.

#include "app/config/config.h"
#include "core/control/rights.h"
#include "core/crypto/public_half.h"

namespace lockstep {

/// Where an edge sends or listens, in words for its site.
struct PlannedPort {
  /// An output's is the name of its feed.
  std::string use;
  /// Without secrets.
  std::string address;
  bool is_output = false;
};

struct PlannedHost {
  std::string name;
  Role role = Role::kEdge;
  std::string region;
  /// An edge's. It is the edge's own name unless the plan gives another.
  std::string site;
  bool has_trusted_clock = false;
  /// Where it is reached on each of its lines. An edge needs none.
  std::vector<HostPort> addresses;
  /// Those that a source publishes, or that an edge takes whenever it has the right.
  std::vector<std::string> feeds;
  /// How long after the deadline an edge's last output leaves.
  Duration lag{};
  /// The sites that an edge's outputs name or that it is a hub for, each with its feeds.
  std::map<std::string, std::vector<std::string>> takers;
  /// Its node file, but for the lines that name other files.
  std::string text;
  /// If it has made its own secret.
  std::optional<PublicHalf> public_key;
  std::vector<PlannedPort> ports;
  /// The feeds for which it has a slate.
  std::vector<std::string> slates;
  /// Those of an edge's feeds that it will not draw, unless its local.toml wires them up.
  std::vector<std::string> unused_feeds;
  std::optional<double> uplink_bps;
  std::optional<double> downlink_bps;
};

/// A site that runs no edge, and calls hubs.
struct PlannedTaker {
  std::vector<std::string> via;
  std::string region;
  /// Where it calls each of them.
  std::map<std::string, HostPort> addresses;
  /// As one of them has it.
  HubTaker served;
};

struct Plan {
  std::string name;
  std::vector<std::string> feeds;
  /// Sources, then relays, then edges.
  std::vector<PlannedHost> hosts;
  std::map<std::string, PlannedTaker> takers;
  std::vector<Rights::Match> matches;
  std::vector<Rights::Group> groups;
  /// Of the feeds that state one.
  std::map<std::string, double> rates_bps;
  /// By site.
  std::map<std::string, std::string> opening_hours;
  /// See Rights::titles.
  std::map<std::string, std::string> titles;
  /// Those who get a key for the daily work.
  std::vector<std::string> operators;
  /// Without a table, every edge has every feed.
  std::optional<Rights> rights;
  /// See Rights::seal. A set from 0.2.0 has none until its plan seals a feed.
  std::optional<SecretSeed> seal;
  /// See Rights::taker_secrets.
  std::map<std::string, SecretSeed> taker_secrets;
  /// What is allowed, but probably not meant.
  std::vector<std::string> warnings;
};

/// Throws std::runtime_error, with a line for each mistake that gives its place and its cure.
/// The secrets in the `running` table outrank those that the plan's folder knows. If the folder's
/// table `was_in_force`, a taker that only the folder knows has been removed since.
Plan read_plan(Document& document, const Rights& running = {}, bool was_in_force = false);

}  // namespace lockstep
