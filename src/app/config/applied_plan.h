#pragma once

// What `lockstep apply` has given this host. It is kept in the state folder, and overrides the
// host's own file until that file changes. The own file always gives the key and the state folder,
// and says which other files the host may use. The site's local.toml overrides both.

#include "app/config/config.h"
#include "core/base/event.h"

namespace lockstep {

/// What is sealed to one host.
struct HostPart {
  /// Ends the settings that `apply --force` gives. No others replace an edge's edited file.
  static constexpr std::string_view kForced = "\n# forced\n";
  /// Ends other settings, with the checksum of the file that the plan gave the edge, if that is
  /// known. They replace no other file that lacks a checksum of its own.
  static constexpr std::string_view kReplaces = "\n# replaces ";
  /// Why a host refuses one that it cannot open. Only `apply` can tell which key is the newer.
  static constexpr std::string_view kForAnotherKey = "it is for another key";
  /// In a host's failure while it runs by a part, but without a file that this names.
  static constexpr std::string_view kLeavesOut = "it leaves a file out";

  /// As settings_in() gives them. If there are none, those of the own file hold.
  std::optional<std::string> settings;
  /// For the secret that the host has: renewed, or for a source with other feeds.
  Certificate certificate;
  std::vector<Certificate> feeds;

  [[nodiscard]] Bytes bytes() const;
  static std::optional<HostPart> from_bytes(ByteView bytes);

  static auto fields(auto& self) { return std::tie(self.settings, self.certificate, self.feeds); }
};

/// A deletion cannot be undone. So `keep_records` gets shorter only by a later plan or by an edit
/// of that very setting, and never because a host goes back to older settings.
struct RecordsKept {
  /// By the latest plan that the host has run with, which is of that version. Zero if there is
  /// none.
  Duration planned{};
  UtcTime version{};
  Duration in_own_file{};

  static auto fields(auto& self) { return std::tie(self.planned, self.version, self.in_own_file); }
};

struct AppliedPlan {
  /// Of the last part that came.
  UtcTime version{};
  std::string signed_by;
  std::optional<UtcTime> signer_issued;
  /// Why that one is not in force.
  std::string failure;
  HostPart part;
  /// What to go back to, until the host has run with all of `part` and kept its links.
  std::optional<HostPart> fallback;
  /// Some change since then is to how the host reaches the set.
  bool may_cut_off = false;
  /// It went back for that, and has not heard the set since.
  bool has_lost_set = false;
  /// Those of the last part that the admitting key signed. They outlast any operator.
  std::optional<std::string> owners_settings;
  Digest own_file{};
  /// The `join` of the part that it went back from for that, as text.
  std::vector<std::string> given_up_join;
  /// The feeds that this edge has been told of, whose names open their sealed settings.
  std::vector<std::string> granted;
  /// The last local.toml that the host could run with.
  std::optional<std::string> local_text;
  RecordsKept records_kept;
  /// Why the present one is not in force, and whether the text has changed. These are not stored.
  std::string local_failure;
  bool has_new_local_text = false;
  /// Why take_local_file() has left out a file that the part names. It is not stored.
  std::string forbidden;
  /// `local_text` when the node started. It is not stored.
  std::optional<std::string> first_local_text;
  /// By review(), for a file that is no later run of the plan. It is not stored.
  bool is_just_set_aside = false;
  /// Why load() did without the stored one, and whether that may yet be read. They are not stored.
  std::string load_failure;
  bool is_unread = false;

  static std::filesystem::path file_in(const std::filesystem::path& state_dir) {
    return state_dir / "applied";
  }
  /// As if nothing was ever applied, if the file is missing or unusable: the set sends it again.
  static AppliedPlan load(const Config& own);
  /// The same, before any review().
  static AppliedPlan stored_in(const std::filesystem::path& state_dir);
  [[nodiscard]] Bytes bytes() const;

  [[nodiscard]] bool is_worth_storing() const { return version != UtcTime{} || has_new_local_text; }

  /// Gives way to the own file if that has changed, and asks again for a part that it forbade.
  void review(const Config& own);
  /// Makes `fresh` the part, on trial.
  void take(HostPart fresh);
  /// The host runs with the latest plan, as `config`.
  void note_records_kept(const Config& config);
  /// The settings of `fallback`, with all of `part` that a reload takes up. Nothing, if the host
  /// could not start with those.
  [[nodiscard]] std::optional<std::string> reloaded_fallback(const Config& own) const;
  void go_back(std::string why);
  /// The key of the operator who signed the part is revoked.
  void drop_part(const Config& own);
  /// The host may never have started with those. So it can go back to the addresses that it has
  /// now, but to nothing else of the operator's.
  void return_to_owners_settings();
  /// So that a source whose key is newer than its file starts, and can be sent its part. Returns a
  /// complaint for each feed. Throws std::runtime_error if none is left.
  std::vector<std::string> leave_out_lost_feeds(Config& own) const;
  /// The part's key, if that is newer and for a secret that the host has.
  [[nodiscard]] Credentials key_over(const Config& own) const;
  /// Throws std::runtime_error if this host cannot, or may not, run with the part.
  [[nodiscard]] Config config_over(const Config& own) const;
  /// The same, but a forbidden path is left out.
  [[nodiscard]] Config allowed_config_over(const Config& own) const;
  /// Throws std::runtime_error if the part has two inputs or outputs that need one port. An earlier
  /// release may be playing through one of them, and an upgrade would leave both out.
  void refuse_contested_ports(const Config& own) const;
  /// As allowed_config_over(), with local.toml as it is now. If that is bad, the last good one
  /// holds, so that a slip costs the site no restart and no new feed. Throws BadLocalFile if there
  /// is none. A path that the own file forbids sets `forbidden`. It costs only its output or leg,
  /// or its feed if it is that feed's slate or only input.
  Config take_local_file(const Config& own);
  /// Throws BadLocalFile if take_local_file() had to do without it.
  void require_good_local_file() const;
  /// As keep_secrets_private(), but what it may not mend is only told, as an error: to stop the
  /// feed would hide nothing.
  [[nodiscard]] std::optional<Event> keep_local_file_private(
      const std::filesystem::path& node_file) const;

  static auto fields(auto& self) {
    return std::tie(self.version, self.signed_by, self.signer_issued, self.failure, self.part,
                    self.fallback, self.may_cut_off, self.has_lost_set, self.owners_settings,
                    self.own_file, self.given_up_join, self.granted, self.local_text,
                    self.records_kept);
  }
};

/// What the node with that file runs with.
Config read_running_config(const std::filesystem::path& file);

}  // namespace lockstep
