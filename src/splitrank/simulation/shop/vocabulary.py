"""The words from which synthetic categories, brands and titles are built."""

_split_words = str.split

# Department: (median price, product types).
DEPARTMENTS = {
    "Footwear": (
        70,
        "Sneakers,Boots,Sandals,Running Shoes,Loafers,Slippers,Heels,Hiking Boots,Clogs,Rain Boots",
    ),
    "Tops": (28, "T-Shirts,Hoodies,Sweaters,Shirts,Blouses,Cardigans,Polos,Tank Tops,Tunics,Sweatshirts"),
    "Outerwear": (
        110,
        "Rain Jackets,Parkas,Fleeces,Blazers,Vests,Trench Coats,Puffers,Windbreakers,Ponchos,Overcoats",
    ),
    "Electronics": (
        85,
        "Headphones,Speakers,Chargers,Smartwatches,Keyboards,Webcams,Tablets,Monitors,Routers,Cameras",
    ),
    "Kitchen": (
        32,
        "Skillets,Mugs,Kettles,Blenders,Cutting Boards,Toasters,Bowls,Teapots,Grinders,Baking Trays",
    ),
    "Bottoms": (45, "Jeans,Leggings,Shorts,Skirts,Chinos,Joggers,Overalls,Cargo Pants,Culottes,Trousers"),
    "Accessories": (35, "Backpacks,Umbrellas,Wallets,Hats,Belts,Totes,Gloves,Necklaces,Earrings,Bracelets"),
    "Home": (48, "Lamps,Rugs,Pillows,Blankets,Candles,Curtains,Mirrors,Vases,Towels,Clocks"),
    "Outdoors": (
        60,
        "Tents,Water Bottles,Sleeping Bags,Lanterns,Hammocks,Coolers,Yoga Mats,Helmets,Stoves,Dumbbells",
    ),
    "Beauty": (
        19,
        "Moisturizers,Serums,Lipsticks,Shampoos,Perfumes,Sunscreens,Cleansers,Razors,Soaps,Face Masks",
    ),
}
PRODUCT_LINES = ("", "Women's", "Men's", "Kids'", "Travel", "Premium", "Compact", "Eco", "Pro", "Everyday")

# One row for each hidden style.
STYLE_WORDS = (
    ("Classic", "Heritage", "Timeless"),
    ("Sport", "Active", "Performance"),
    ("Minimal", "Essential", "Sleek"),
    ("Vintage", "Retro", "Washed"),
    ("Rugged", "Trail", "Utility"),
    ("Luxe", "Elegant", "Signature"),
    ("Urban", "Street", "Metro"),
    ("Cozy", "Soft", "Relaxed"),
)
MODEL_NAMES = _split_words(
    "Aspen Atlas Aurora Bay Birch Breeze Canyon Cedar Cove Crest Dawn Delta Drift Dune Echo Ember Fern "
    "Fjord Flint Glade Grove Harbor Haven Horizon Indigo Isle Juniper Lagoon Lark Maple Meadow Mesa Nova "
    "Oasis Onyx Orbit Peak Pine Prairie Quartz Reef Ridge River Sage Sierra Solstice Summit Terra Tide "
    "Vale Willow Zephyr"
)
COLOURS = _split_words(
    "Black White Navy Grey Olive Red Beige Blue Brown Green Pink Charcoal Cream Teal Rust Yellow"
)
EDITIONS = _split_words(
    "Alpine Arctic Autumn Basic Bold Coastal Comfort Daily Deluxe Desert Elite Explorer Flex Forest Fresh "
    "Icon Legacy Light Limited Modern Nordic Original Pacific Prime Pure Select Spring Studio Summer Ultra "
    "Weekend Winter"
)
BRAND_PREFIXES = _split_words(
    "Al Bel Cor Dan El Fen Gal Hal Is Jor Kel Lum Mar Nor Ol Pel Quin Ros Sol Tor Ul Ver Wyn Zen"
)
BRAND_SUFFIXES = _split_words(
    "ba berg co dale den dra field gate holm io land line mont ra son ta ton va wick wood"
)
BRAND_FORMS = (
    "",
    " & Co",
    " Studio",
    " Works",
    " Supply",
    " Lab",
    " Goods",
    " House",
    " Craft",
    " Collective",
)
REGIONS = ("US", "DE", "GB", "FR", "CA", "AU")
