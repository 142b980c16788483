#pragma once

// Loading and saving throw std::runtime_error with the file's name and the cure.

#include "app/keys/files.h"
#include "core/control/rights_file.h"
#include "core/crypto/credentials.h"

namespace lockstep {

/// From the operating system.
SecretSeed random_seed();

/// What `keys admit` adds to a node's key file.
struct KeyNotes {
  /// The key that this one has replaced. The host's part of the plan is sealed to that, until the
  /// next `apply`.
  std::optional<Credentials> former;
  /// In a source's. With an empty disk, it could not otherwise know that it is no set of one.
  std::vector<AdmittedServer> servers;

  static auto fields(auto& self) { return std::tie(self.former, self.servers); }
};

/// If the file holds only a certificate, the secret is taken from beside it.
Credentials load_credentials(const std::filesystem::path& file);
/// As the admitting key made it, which may be without the secret.
Credentials load_as_admitted(const std::filesystem::path& file);
KeyNotes load_key_notes(const std::filesystem::path& file);
void save_credentials(const std::filesystem::path& file, const Credentials& credentials,
                      IfExists if_exists = IfExists::kReplace, const KeyNotes& notes = {});

Authority load_authority(const std::filesystem::path& file);
void save_authority(const std::filesystem::path& file, const Authority& authority,
                    IfExists if_exists = IfExists::kReplace);

/// From an admitting key's file or an operator's.
Signer load_signer(const std::filesystem::path& file);
/// Enough of a key to check which records are of the signer's set.
Credentials checker_for(const Signer& signer);

/// Its signature is not checked here.
ControlRecord load_revocation(const std::filesystem::path& file);
void save_revocation(const std::filesystem::path& file, const ControlRecord& revocation);

/// Any number of them, which the admitting key of `node` has signed.
std::vector<ControlRecord> load_revocations(const std::filesystem::path& file,
                                            const Credentials& node);
/// Their signatures are not checked here.
std::vector<ControlRecord> load_revocations(const std::filesystem::path& file);
void save_revocations(const std::filesystem::path& file,
                      const std::vector<ControlRecord>& revocations);

/// One that the admitting key of `node`, or an operator, has signed.
RightsFile load_rights(const std::filesystem::path& file, const Credentials& node);
/// Its signature is not checked here.
RightsFile load_rights(const std::filesystem::path& file);
void save_rights(const std::filesystem::path& file, const RightsFile& rights);

/// One line for people, with nothing secret in it.
std::string describe(const Certificate& certificate);
std::string describe(const Credentials& credentials);

}  // namespace lockstep
