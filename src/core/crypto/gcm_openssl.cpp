#include <openssl/evp.h>

#include <stdexcept>

#include "core/crypto/gcm.h"

namespace lockstep {
namespace {

void require(int openssl_result) {
  if (openssl_result != 1) throw std::runtime_error("OpenSSL's AES-256-GCM failed");
}

class OpensslGcm final : public Gcm {
 public:
  explicit OpensslGcm(const SecretSeed& key) {
    static const EVP_CIPHER* const gcm = EVP_CIPHER_fetch(nullptr, "AES-256-GCM", nullptr);
    require(EVP_CipherInit_ex2(context_.get(), gcm, key.data(), nullptr, 1, nullptr));
  }
  explicit OpensslGcm(const EVP_CIPHER_CTX* original) {
    require(EVP_CIPHER_CTX_copy(context_.get(), original));
  }

  void seal(const Iv& iv, ByteView associated, MutableBytes text, Tag tag) override {
    transform(true, iv, associated, text);
    int size = 0;
    require(EVP_CipherFinal_ex(context_.get(), tag.data(), &size));
    require(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag.data()));
  }

  bool open(const Iv& iv, ByteView associated, MutableBytes text, Tag tag) override {
    transform(false, iv, associated, text);
    require(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag.data()));
    int size = 0;
    return EVP_CipherFinal_ex(context_.get(), tag.data(), &size) == 1;
  }

  [[nodiscard]] std::shared_ptr<Gcm> clone() const override {
    return std::make_shared<OpensslGcm>(context_.get());
  }

 private:
  void transform(bool sealing, const Iv& iv, ByteView associated, MutableBytes text) {
    EVP_CIPHER_CTX* context = context_.get();
    require(EVP_CipherInit_ex2(context, nullptr, nullptr, iv.data(), sealing ? 1 : 0, nullptr));
    int size = 0;
    if (!associated.empty()) {
      require(EVP_CipherUpdate(context, nullptr, &size, associated.data(),
                               static_cast<int>(associated.size())));
    }
    require(
        EVP_CipherUpdate(context, text.data(), &size, text.data(), static_cast<int>(text.size())));
  }

  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free};
};

}  // namespace

std::shared_ptr<Gcm> make_openssl_gcm(const SecretSeed& key) {
  return std::make_shared<OpensslGcm>(key);
}

}  // namespace lockstep
