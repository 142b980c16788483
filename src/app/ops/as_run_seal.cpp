#include "app/ops/as_run_seal.h"

#include <fcntl.h>

#include <fstream>
#include <sstream>

#include "core/base/codec.h"
#include "os/net/file_descriptor.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPurpose = "lockstep as-run seal";

struct StoredSeal {
  FileMark written;
  FileMark intended;
  /// Kept as bytes, so that a certificate can gain fields.
  Bytes signer;
  PublicKey authority{};
  bool is_continued = false;
  Signature signature{};

  [[nodiscard]] Bytes signed_part(const fs::path& file) const {
    return encode(file.filename().string(), written, intended, signer, authority, is_continued);
  }

  static auto fields(auto& self) {
    return std::tie(self.written, self.intended, self.signer, self.authority, self.is_continued,
                    self.signature);
  }
};

}  // namespace

void FileMark::add_line(std::string_view line) {
  Bytes bytes = encode(digest);
  Writer(bytes).raw(bytes_of(line));
  digest = digest_of(bytes);
  length += line.size() + 1;
}

fs::path seal_path(const fs::path& file) { return fs::path(file).replace_extension(".seal"); }

void write_durably(const fs::path& path, std::uint64_t offset, std::string_view bytes) {
  const std::string what = "cannot write " + path.string();
  const FileDescriptor file(
      checked(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644), what));
  checked(ftruncate(file.get(), static_cast<off_t>(offset)), what);
  checked(lseek(file.get(), 0, SEEK_END), what);
  while (!bytes.empty()) {
    bytes.remove_prefix(checked(write(file.get(), bytes.data(), bytes.size()), what));
  }
  checked(fdatasync(file.get()), what);
}

void write_seal(const fs::path& file, const FileMark& written, const FileMark& intended,
                const Credentials& signer, bool is_continued) {
  StoredSeal seal{written, intended, encode(signer.certificate), signer.authority, is_continued};
  seal.signature = signer.signing_key().sign(kPurpose, seal.signed_part(file));
  const fs::path draft = seal_path(file) += ".new";
  write_durably(draft, 0, text_of(encode(seal)));
  fs::rename(draft, seal_path(file));
  const std::string what = "cannot write " + file.parent_path().string();
  const FileDescriptor folder(
      checked(open(file.parent_path().c_str(), O_RDONLY | O_CLOEXEC), what));
  checked(fsync(folder.get()), what);
}

std::optional<AsRunSeal> read_seal(const fs::path& file) {
  const std::ifstream in(seal_path(file));
  const std::string bytes = (std::ostringstream() << in.rdbuf()).str();
  const auto seal = decode<StoredSeal>(bytes_of(bytes));
  const auto signer = seal ? decode<Certificate>(seal->signer) : std::nullopt;
  if (!signer || !signer->is_signed_by(seal->authority) ||
      !verify(signer->key, kPurpose, seal->signed_part(file), seal->signature)) {
    return std::nullopt;
  }
  return AsRunSeal{seal->written, seal->intended, *signer, seal->authority, seal->is_continued};
}

}  // namespace lockstep
