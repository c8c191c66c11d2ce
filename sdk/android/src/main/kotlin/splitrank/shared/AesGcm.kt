package splitrank

import java.security.GeneralSecurityException
import javax.crypto.Cipher
import javax.crypto.spec.GCMParameterSpec
import javax.crypto.spec.SecretKeySpec

private const val TAG_BYTES = 16

/** The ciphertext ends with its tag. */
internal object AesGcm {
  fun encrypt(key: ByteArray, nonce: ByteArray, plaintext: ByteArray, associatedData: ByteArray): ByteArray =
    createCipher(Cipher.ENCRYPT_MODE, key, nonce, associatedData).doFinal(plaintext)

  /** Return null if `ciphertext` is not authentic. */
  fun decrypt(key: ByteArray, nonce: ByteArray, ciphertext: ByteArray, associatedData: ByteArray): ByteArray? =
    try {
      if (ciphertext.size < TAG_BYTES) null
      else createCipher(Cipher.DECRYPT_MODE, key, nonce, associatedData).doFinal(ciphertext)
    } catch (_: GeneralSecurityException) {
      null
    }

  private fun createCipher(mode: Int, key: ByteArray, nonce: ByteArray, associatedData: ByteArray) =
    Cipher.getInstance("AES/GCM/NoPadding").apply {
      init(mode, SecretKeySpec(key, "AES"), GCMParameterSpec(8 * TAG_BYTES, nonce))
      updateAAD(associatedData)
    }
}
