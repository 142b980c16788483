#include <cstring>

#include "core/crypto/cipher.h"
#include "core/link/wire.h"

namespace lockstep {

void seal_datagrams(Cipher& key, MutableBytes datagrams, size_t size) {
  for (; !datagrams.empty(); datagrams = datagrams.subspan(size)) {
    wire::DataHeader header;
    std::memcpy(&header, datagrams.data(), sizeof header);
    key.seal(header.counter.word, datagrams.first(size).subspan(sizeof header));
  }
}

}  // namespace lockstep
