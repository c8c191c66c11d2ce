public struct SplitRankError: Error, CustomStringConvertible {
  public let message: String
  public var description: String { message }
}

/// Prices are decimal strings, and times are Unix seconds.
public struct Tile: Codable, Hashable, Identifiable, Sendable {
  /// Unique in a `Feed`, where a later session may repeat an item.
  public let key: String
  public let itemId, title, category, brand, url: String
  public let attributes: [String: String]
  /// Load it only if `canShowImage`, because the request reveals the tile. `Device.readPicture` makes none.
  public let image: String
  public let canShowImage: Bool
  /// Of the campaign that placed this tile, such as "Sponsored". The app must display it.
  public let label: String
  /// `salePrice` if a sale is running, and otherwise `regularPrice`.
  public let price: String
  public let regularPrice, salePrice, currency: String
  public let saleEndTime: Double?
  /// When the price was last known to be current.
  public let priceTime: Double
  /// False for the server's order.
  public let isReranked: Bool
  let handle: String

  public var id: String { key }
}

public struct DeviceStatus: Codable, Sendable {
  public let isInSession, isSyncFailing: Bool
  /// 0 before the first sync.
  public let modelVersion: Int
  public let libraryFraction: Double
  public let experimentArms: [String: String]
  public let queuedUploadCount, pendingUploadCount: Int
  /// Why this session would create no upload, such as "noConsent" or "budgetSpent".
  public let uploadBlocker: String?
}

public struct PersonalSlateStatus: Codable, Sendable {
  /// For the shop's backend. Empty without consent, and from `reset` until the next token.
  public let cursor: String
  public let itemCount: Int
  public let needsRenewal: Bool
}

public enum DeviceEvent: Decodable, Equatable, Sendable {
  case install(modelVersion: Int)
  case uploadQueued(uploadId: String)
  case uploadAcknowledged(uploadId: String)
  case uploadRefused(uploadId: String, code: String)
  case uploadOutcome(uploadId: String, status: String, version: Int)
  case consentChanged(hasConsent: Bool)
  case previewsArrived
  /// Pass a new token to `Device.setToken`.
  case tokenRefused
  /// A failed request or commit, which the device repeats, or a bad argument of a method that is not `async`.
  case failure(message: String)

  private enum Field: CodingKey { case type, modelVersion, uploadId, code, status, version, hasConsent, error }

  public init(from decoder: Decoder) throws {
    let fields = try decoder.container(keyedBy: Field.self)
    func read<T: Decodable>(_ field: Field) throws -> T { try fields.decode(T.self, forKey: field) }
    switch try read(.type) as String {
    case "install": self = try .install(modelVersion: read(.modelVersion))
    case "queued": self = try .uploadQueued(uploadId: read(.uploadId))
    case "acknowledged": self = try .uploadAcknowledged(uploadId: read(.uploadId))
    case "refused": self = try .uploadRefused(uploadId: read(.uploadId), code: read(.code))
    case "outcome": self = try .uploadOutcome(uploadId: read(.uploadId), status: read(.status), version: read(.version))
    case "consent": self = try .consentChanged(hasConsent: read(.hasConsent))
    case "previews": self = .previewsArrived
    case "tokenRefused": self = .tokenRefused
    default: self = try .failure(message: read(.error))
    }
  }
}
