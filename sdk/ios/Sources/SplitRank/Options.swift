/// A nil field has the default of the TypeScript SDK, whose guide describes them all.
public struct DeviceOptions: Codable, Sendable {
  public struct ImagePolicy: Codable, Sendable {
    public var meteredDailyBytes, unmeteredDailyBytes, cacheBytes, previewBytes, maxImageBytes: Int?
    public var hasAnonymousPath: Bool?

    public init() {}
  }

  public struct PrivacyLimits: Codable, Sendable {
    public var uploadEpsilon, dailyEpsilon, minUploadEpsilon, minClipNorm, maxClipNorm: Double?
    public var dailyUploadCount: Int?
    public var mechanisms: [String]?

    public init() {}
  }

  public var gateways: [String]
  public var token: String
  /// The app owns this setting and passes it at every start. Without it, queued uploads are deleted.
  public var hasConsent: Bool
  public var minSessionMs, maxLibraryItemCount, maxLibraryBytes, meteredDailyPackBytes: Int?
  public var imagePolicy: ImagePolicy?
  public var privacyLimits: PrivacyLimits?
  var bootId: String?

  public init(gateways: [String], token: String, hasConsent: Bool = false) {
    (self.gateways, self.token, self.hasConsent) = (gateways, token, hasConsent)
  }
}

/// An item that the app names. The other fields serve if the device does not hold it.
public struct GivenItem: Codable, Sendable {
  public var itemId: String
  public var category, brand, price: String?

  public init(_ itemId: String, category: String? = nil, brand: String? = nil, price: String? = nil) {
    (self.itemId, self.category, self.brand, self.price) = (itemId, category, brand, price)
  }
}

/// A feed with its own shown items. An item must match one value of each list, and nil allows any.
public struct Surface: Encodable, Sendable {
  private struct Filter: Encodable {
    let category, brand: [String]?
    let minPrice, maxPrice: String?
    let attributes: [String: [String]]?
  }

  private let name: String
  private let filter: Filter

  public init(
    _ name: String, categories: [String]? = nil, brands: [String]? = nil, minPrice: String? = nil,
    maxPrice: String? = nil, attributes: [String: [String]]? = nil
  ) {
    self.name = name
    filter = Filter(category: categories, brand: brands, minPrice: minPrice, maxPrice: maxPrice, attributes: attributes)
  }
}
