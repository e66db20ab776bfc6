-- When the feed was last rewound. The copies' own bookmarks from before that count no more.
ALTER TABLE feed ADD COLUMN rewound BIGINT NOT NULL DEFAULT 0;

-- The lowest position at which the feed is known to have stood.
ALTER TABLE feed ADD COLUMN earliest BIGINT;
