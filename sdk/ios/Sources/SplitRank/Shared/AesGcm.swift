import Foundation

#if canImport(CryptoKit)
  import CryptoKit
#else
  import COpenSSL
#endif

/// The ciphertext ends with its 16-byte tag. `decrypt` returns nil if it is not authentic.
enum AesGcm {
  #if canImport(CryptoKit)
    static func encrypt(_ key: Data, _ nonce: Data, _ plaintext: Data, _ associatedData: Data) -> Data? {
      let box = try? AES.GCM.seal(
        plaintext, using: SymmetricKey(data: key), nonce: .init(data: nonce), authenticating: associatedData)
      return box.map { Data($0.ciphertext) + $0.tag }
    }

    static func decrypt(_ key: Data, _ nonce: Data, _ ciphertext: Data, _ associatedData: Data) -> Data? {
      try? AES.GCM.open(
        .init(combined: nonce + ciphertext), using: SymmetricKey(data: key), authenticating: associatedData)
    }
  #else
    private static let tagSize = 16

    static func encrypt(_ key: Data, _ nonce: Data, _ plaintext: Data, _ associatedData: Data) -> Data? {
      applyCipher(key, nonce, [UInt8](plaintext), associatedData, expectedTag: nil)
    }

    static func decrypt(_ key: Data, _ nonce: Data, _ ciphertext: Data, _ associatedData: Data) -> Data? {
      guard ciphertext.count >= tagSize else { return nil }
      let (text, tag) = ([UInt8](ciphertext.dropLast(tagSize)), [UInt8](ciphertext.suffix(tagSize)))
      return applyCipher(key, nonce, text, associatedData, expectedTag: tag)
    }

    private static func applyCipher(
      _ key: Data, _ nonce: Data, _ text: [UInt8], _ associatedData: Data, expectedTag: [UInt8]?
    ) -> Data? {
      guard key.count == 16, nonce.count == 12, let context = EVP_CIPHER_CTX_new() else { return nil }
      defer { EVP_CIPHER_CTX_free(context) }
      var (output, tag, count) = (text, expectedTag ?? [UInt8](repeating: 0, count: tagSize), Int32(0))
      EVP_CipherInit(context, EVP_aes_128_gcm(), [UInt8](key), [UInt8](nonce), expectedTag == nil ? 1 : 0)
      EVP_CipherUpdate(context, nil, &count, [UInt8](associatedData), Int32(associatedData.count))
      EVP_CipherUpdate(context, &output, &count, text, Int32(text.count))
      if expectedTag != nil { EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_SET_TAG, Int32(tagSize), &tag) }
      guard EVP_CipherFinal(context, &tag, &count) == 1 else { return nil }
      if expectedTag != nil { return Data(output) }
      EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_GET_TAG, Int32(tagSize), &tag)
      return Data(output + tag)
    }
  #endif
}
