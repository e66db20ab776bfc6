-- A rejection had the rank of a payment, and may have hidden another wallet's. All are read again,
-- and a payment then takes its place. The rows stay, since a horizon would not bring them back.
DELETE FROM cursors;
