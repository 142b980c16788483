#pragma once

// A node's file is read whole, and checked, before anything starts or changes. So one run lists
// every mistake, and a bad file on a reload leaves the running node as it was.
//
// Reading looks up no name, so that commands and reloads work while name servers do not.

#include <bitset>
#include <filesystem>
#include <optional>
#include <vector>

#include "app/config/hub.h"
#include "app/config/lines.h"
#include "app/config/status_settings.h"
#include "app/viewers/settings.h"
#include "core/control/rights_file.h"
#include "core/feed/symbol.h"
#include "core/node/settings.h"
#include "os/io/stream_url.h"
#include "os/net/socket_address.h"
#include "os/tunnel/settings.h"

namespace lockstep {

inline constexpr std::uint16_t kDefaultPort = 7000;

/// What a node's file says of one feed.
struct FeedConfig {
  /// Its name is never empty.
  FeedSettings settings;
  /// A source's legs of one stream.
  std::vector<StreamUrl> inputs;
  std::vector<StreamUrl> outputs;
  /// They are from local.toml.
  bool has_local_outputs = false;
  /// A source's clip, or empty. Reading the node's file does not open it.
  std::filesystem::path slate;
};

/// An edge's outputs that change feed.
struct ChannelConfig {
  /// It may be for viewers alone.
  bool exists = false;
  std::vector<StreamUrl> outputs;
  /// What they carry before any match or switch. It may be empty.
  std::string feed;
  /// The outputs are from local.toml.
  bool is_local = false;
};

/// What local.toml has done to a node's settings. See local_file.h.
struct LocalEffect {
  /// Such as "outputs" and "[viewers]".
  std::vector<std::string> keys;
  /// What may leave a decoder dark. Each completes "local.toml ...", as text() does.
  std::vector<std::string> cautions;

  /// Empty if it does nothing. It holds no address and no secret.
  [[nodiscard]] std::string text() const;
};

/// A node's file, and the key file that it names.
struct Config {
  /// Absolute, as are the other paths.
  std::filesystem::path file;
  std::filesystem::path key_file;
  std::filesystem::path state_dir;
  Credentials credentials;
  /// What `lockstep enrol` has made, while the key file still holds the key that the host began
  /// with.
  std::optional<SecretSeed> next_secret;
  /// Folders in which an applied plan may name files.
  std::vector<std::filesystem::path> allow_paths;
  /// By RemoteAction. A host with a local.toml, or with a key from `keys make`, may be another
  /// company's, and so allows only what that file lists. No plan changes it.
  std::bitset<4> allowed_remote;
  /// The version of the plan's last table when it wrote this file. A later part overrides the file.
  UtcTime planned_at{};
  /// See meaning_of().
  Digest settings;
  /// They are not those that `lockstep plan` wrote into this file; see checksum_comment().
  bool is_edited = false;
  /// The plan wrote it with no checksum, so an edit does not show.
  bool may_be_edited = false;

  /// Its `join` is left empty, since names are looked up while the node runs.
  NodeSettings node;
  std::vector<HostPort> join;
  /// `node.public_address` as it is written. A name is looked up while the node runs.
  std::optional<HostPort> public_name;
  Address listen;
  /// Each `listen` that is a name. Its address has only the port until look_up_listen_names().
  struct {
    std::optional<HostPort> node, viewers, status;
  } listen_names;
  /// Empty unless the file lists them.
  std::vector<LineConfig> lines;
  /// A server's.
  std::optional<Address> tcp_listen;
  /// An edge's.
  TunnelSettings tunnels;
  bool realtime = true;
  /// How many may run the feeds' jobs. By default it follows from the processors.
  std::optional<size_t> threads;
  /// Without it, no day of the as-run record is ever deleted.
  std::optional<Duration> keep_records;

  std::vector<FeedConfig> feeds;
  ChannelConfig channel;
  /// An input or output of the plan was refused, so a feed may lack one against the plan's will.
  bool has_left_some_out = false;
  std::vector<HubTaker> takers;
  /// See sealed_feed.h. Those that were opened are among `feeds`.
  bool has_sealed_feeds = false;
  /// Names of feeds, the most important first.
  std::vector<std::string> priority;
  /// From its key file.
  std::vector<AdmittedServer> servers;
  /// Empty unless it names one.
  RightsFile rights;
  std::vector<ControlRecord> revocations;
  std::optional<ViewerSettings> viewers;
  StatusSettings status;
  LocalEffect local;

  /// May block. Throws std::runtime_error if a name is unknown.
  void look_up_listen_names();
  [[nodiscard]] const std::string& name() const { return credentials.certificate.name; }
  /// Null if the file does not list it.
  [[nodiscard]] const FeedConfig* find_feed(std::string_view feed) const;
  /// Whether a planned edge would give the feed to nothing, though it gives others to something.
  /// One with no output at all is yet to be wired, and draws its feeds so that the wall says so.
  [[nodiscard]] bool has_no_use_for(const FeedConfig& feed) const;
  [[nodiscard]] bool has_channels() const { return channel.exists || !takers.empty(); }
  [[nodiscard]] Role role() const { return credentials.certificate.role; }
};

/// Of a file that has a line for each value, as a plan writes it: the lines that a plan may change
/// over the network.
std::string settings_in(std::string_view text);
/// The same for two files that differ only in those keys, or in how they are laid out.
Digest meaning_of(std::string_view text);
/// What a plan writes into a file with these settings, so that its host can tell an edit by itself.
std::string checksum_comment(const Digest& settings);
std::string checksum_of(const Digest& settings);
bool has_checksum(std::string_view text);

/// Throws std::runtime_error, with a line for each mistake that gives its place and its cure.
/// `granted` has the passes with which to open sealed feeds.
Config read_config(const std::filesystem::path& file, std::span<const std::string> granted = {});

/// Whether two inputs or outputs that need one port are a mistake, or are left to the caller.
enum class ContestedPorts : std::uint8_t { kRefused, kKept };

/// Reads a file that is meant for another host, which will have `key`. It opens no file that this
/// one names, and leaves its complaints in `document`.
Config read_config_for(const Credentials& key, Document& document,
                       std::span<const std::string> granted = {},
                       ContestedPorts contested = ContestedPorts::kRefused);

struct LocalOutputs {
  std::vector<FeedConfig> feeds;
  /// Whether other feeds keep the outputs that they have.
  bool allows_others = true;
};

/// Reads a local.toml: its outputs into the result, and all else over `config`. It leaves its
/// complaints in `document`.
LocalOutputs read_local_keys(Document& document, Config& config);

}  // namespace lockstep
