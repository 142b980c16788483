#include <fcntl.h>
#include <sys/stat.h>

#include "os/io/writer.h"

namespace lockstep::io {
namespace {

/// The most that Linux grants without privilege. It lets a keyframe go in one call.
constexpr int kPipeBytes = 1 << 20;

int open_output(const StreamUrl& url) {
  if (url.transport != Transport::kFile) return fcntl(STDOUT_FILENO, F_DUPFD_CLOEXEC, 0);
  // A recording is added to, so that a restart loses none of it.
  const int file = open(url.path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_NONBLOCK | O_CLOEXEC,
                        S_IRUSR | S_IWUSR | S_IRGRP);
  if (file < 0 && errno == ENXIO) throw std::runtime_error("nothing reads the pipe");
  return file;
}

class FileWriter : public OutputWriter {
 public:
  explicit FileWriter(const StreamUrl& url)
      : file_(checked(open_output(url), "cannot open it")), flags_(fcntl(file_.get(), F_GETFL)) {
    if (isatty(file_.get()) != 0) {
      throw std::runtime_error("it is a terminal, so pipe it to a player or a file");
    }
    struct stat about{};
    checked(fstat(file_.get(), &about), "cannot open it");
    recording_ = S_ISREG(about.st_mode);
    fcntl(file_.get(), F_SETFL, flags_ | O_NONBLOCK);
    if (S_ISFIFO(about.st_mode)) fcntl(file_.get(), F_SETPIPE_SZ, kPipeBytes);
  }
  ~FileWriter() override { fcntl(file_.get(), F_SETFL, flags_); }
  FileWriter(const FileWriter&) = delete;
  FileWriter& operator=(const FileWriter&) = delete;

  size_t send(const Piece& piece) override {
    const ByteView bytes = piece.bytes;
    const ssize_t written = write(file_.get(), bytes.data(), bytes.size());
    if (written < 0 && errno == EAGAIN) return 0;
    checked(written, "cannot write");
    if (recording_ && written < std::ssize(bytes)) {
      // Only whole frames stay, so that the recording can go on when there is room again.
      checked(ftruncate(file_.get(), lseek(file_.get(), -written, SEEK_CUR)), "cannot write");
      throw std::runtime_error("cannot write: the disk is full, or the file at its size limit");
    }
    return written;
  }

  [[nodiscard]] int descriptor() const override { return file_.get(); }
  [[nodiscard]] std::string describe() const override {
    return recording_ ? "recording" : "writing";
  }

 private:
  FileDescriptor file_;
  int flags_;
  bool recording_ = false;
};

}  // namespace

std::unique_ptr<OutputWriter> open_file_writer(const StreamUrl& url) {
  return std::make_unique<FileWriter>(url);
}

}  // namespace lockstep::io
